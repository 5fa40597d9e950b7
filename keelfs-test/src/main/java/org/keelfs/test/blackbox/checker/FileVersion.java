package org.keelfs.test.blackbox.checker;

import java.util.List;
import org.keelfs.test.blackbox.history.Content;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Request;

/**
 * What the promises say about a file after one call of its writer. A read returns a prefix of {@code
 * content} that has at least the required length.
 *
 * @param flushedLength the length that is visible, and survives process crashes
 * @param savedLength the length that also survives power loss
 * @param savedMicros the start of the call that established {@code savedLength}
 */
record FileVersion(boolean exists, Content content, int flushedLength, int savedLength, long savedMicros) {
    static final FileVersion ABSENT = new FileVersion(false, Content.EMPTY, 0, 0, 0);

    /** Returns the version that {@code operation} produces if it takes effect. */
    FileVersion applyOperation(Operation operation) {
        Request request = operation.request();
        return switch (operation.kind()) {
            case CREATE -> createSaved(Content.EMPTY, operation);
            case DELETE -> ABSENT;
            case TRUNCATE -> createSaved(content.truncate(request.length()), operation);
            case APPEND -> createSaved(content, operation);
            case WRITE ->
                new FileVersion(
                        true,
                        content.append(request.argument(), request.length()),
                        flushedLength,
                        savedLength,
                        savedMicros);
            case HFLUSH ->
                operation.succeeded()
                        ? new FileVersion(true, content, content.getLength(), savedLength, savedMicros)
                        : this;
            case HSYNC, CLOSE -> operation.succeeded() ? createSaved(content, operation) : this;
            case RECOVER ->
                operation.succeeded()
                        ? createSaved(content.truncate(operation.reply().length()), operation)
                        : this;
            default -> this;
        };
    }

    /** Returns whether a call that ended at {@code endMicros} may have found {@code length} bytes. */
    boolean permitsLength(int length, long endMicros, List<Fault> faults) {
        return exists
                && length <= content.getLength()
                && (length >= flushedLength || (length >= savedLength && mayHaveLostFlushedBytes(endMicros, faults)));
    }

    /** Returns the block checksums of the first {@code length} bytes. */
    List<Integer> computeChecksums(int length) {
        return Content.computeChecksums(content.truncate(length).toBytes());
    }

    @Override
    public String toString() {
        return exists
                ? "(written %d, flushed %d, saved %d)".formatted(content.getLength(), flushedLength, savedLength)
                : "(absent)";
    }

    private boolean mayHaveLostFlushedBytes(long endMicros, List<Fault> faults) {
        return faults.stream()
                .anyMatch(fault -> fault.kind() == Fault.Kind.POWER_LOSS
                        && fault.affectsStorage()
                        && fault.overlaps(savedMicros, endMicros));
    }

    private static FileVersion createSaved(Content content, Operation operation) {
        return new FileVersion(true, content, content.getLength(), content.getLength(), operation.startMicros());
    }
}
