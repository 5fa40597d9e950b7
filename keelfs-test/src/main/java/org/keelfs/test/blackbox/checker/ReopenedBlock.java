package org.keelfs.test.blackbox.checker;

import java.util.ArrayList;
import java.util.List;
import org.keelfs.test.blackbox.history.Content;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Reply.Block;
import org.keelfs.test.blackbox.history.Request.Kind;
import org.keelfs.test.blackbox.history.Request.Role;

/** An interval in which, by the clients' history alone, an append certainly kept a block under construction. */
record ReopenedBlock(long blockId, long fromMicros, long untilMicros) {
    /** Returns the intervals of one file, whose {@code history} is sorted by start time. */
    static List<ReopenedBlock> deriveFromHistory(List<Operation> history) {
        List<Operation> calls = history.stream()
                .filter(call -> call.kind().getRole() != Role.FILE_READ && call.kind() != Kind.FENCED_WRITE)
                .toList();
        List<ReopenedBlock> intervals = new ArrayList<>();
        for (int index = 1; index < calls.size(); index++) {
            Operation call = calls.get(index);
            List<Block> blocks = calls.get(index - 1).reply().blocks();
            if (call.kind() == Kind.APPEND
                    && call.succeeded()
                    && !blocks.isEmpty()
                    && blocks.getLast().length() < Content.BLOCK_BYTES) {
                Block block = blocks.getLast();
                long untilMicros = findEarliestClose(block, calls.subList(index + 1, calls.size()));
                intervals.add(new ReopenedBlock(block.id(), call.endMicros(), untilMicros));
            }
        }
        return intervals;
    }

    /** Returns the start of the first of {@code laterCalls} that can close {@code block}. */
    private static long findEarliestClose(Block block, List<Operation> laterCalls) {
        long length = block.length();
        for (Operation call : laterCalls) {
            length += call.request().length();
            if (length >= Content.BLOCK_BYTES
                    || call.kind() == Kind.CLOSE
                    || call.kind().getRole() == Role.FILE_CHANGE) {
                return call.startMicros();
            }
        }
        return Long.MAX_VALUE;
    }
}
