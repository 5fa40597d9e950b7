package org.keelfs.test.blackbox.checker;

import java.util.List;
import org.keelfs.test.blackbox.history.Content;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Request;

/**
 * What the promises say about a file after one call of its writer. A read returns a prefix of {@code
 * content} that has at least the required length.
 *
 * @param savedLength the acknowledged length, which is visible and survives every fault
 */
record FileVersion(boolean exists, Content content, int savedLength) {
    static final FileVersion ABSENT = new FileVersion(false, Content.EMPTY, 0);

    /** Returns the version that {@code operation} produces if it takes effect. */
    FileVersion applyOperation(Operation operation) {
        Request request = operation.request();
        return switch (operation.kind()) {
            case CREATE -> createSaved(Content.EMPTY);
            case DELETE -> ABSENT;
            case TRUNCATE -> createSaved(content.truncate(request.length()));
            case APPEND -> createSaved(content);
            case WRITE -> new FileVersion(true, content.append(request.argument(), request.length()), savedLength);
            case HFLUSH, HSYNC, CLOSE -> operation.succeeded() ? createSaved(content) : this;
            case RECOVER ->
                operation.succeeded()
                        ? createSaved(content.truncate(operation.reply().length()))
                        : this;
            default -> this;
        };
    }

    /** Returns whether a call may have found {@code length} bytes. */
    boolean permitsLength(int length) {
        return exists && length >= savedLength && length <= content.getLength();
    }

    /** Returns the block checksums of the first {@code length} bytes. */
    List<Integer> computeChecksums(int length) {
        return Content.computeChecksums(content.truncate(length).toBytes());
    }

    @Override
    public String toString() {
        return exists ? "(written %d, saved %d)".formatted(content.getLength(), savedLength) : "(absent)";
    }

    private static FileVersion createSaved(Content content) {
        return new FileVersion(true, content, content.getLength());
    }
}
