package org.keelfs.test.blackbox.checker;

import java.util.List;
import org.keelfs.test.blackbox.history.ClientType;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Request.Kind;

/**
 * The one case in which an answer may exceed its range. On a router's shared port a prefix can be a stream's open, which safe mode
 * cannot journal. The server then lists every block, and the prefix's checksum fails.
 */
final class SharedPortPrefix {
    /** The time from the effect of {@code admin safemode enter} to the end of that command. */
    static final long COMMAND_MICROS = 2_000_000;

    private SharedPortPrefix() {}

    static boolean mayListEveryBlock(Operation call, List<Fault> faults) {
        return call.clientType() == ClientType.DEFAULTS
                && (call.kind() == Kind.GET_LOCATIONS || call.kind() == Kind.GET_PREFIX_CHECKSUM)
                && call.request().argument() == 0
                && faults.stream()
                        .anyMatch(fault -> mayHoldSafeMode(fault, faults)
                                && fault.overlapsWithRecovery(
                                        call.startMicros(),
                                        call.endMicros()
                                                + (fault.kind() == Fault.Kind.MANUAL_SAFE_MODE ? COMMAND_MICROS : 0)));
    }

    /** Returns whether {@code call} has failed at a block beyond its prefix, of which Hadoop requests 0 bytes. */
    static boolean hasFailedBeyondPrefix(Operation call, List<Fault> faults) {
        return mayListEveryBlock(call, faults) && call.reply().text().contains("getBlockSize()=0;");
    }

    /** A restarted server stays in safe mode until the storage nodes that were down with it have returned. */
    private static boolean mayHoldSafeMode(Fault fault, List<Fault> faults) {
        return fault.kind() == Fault.Kind.MANUAL_SAFE_MODE
                || fault.kind() == Fault.Kind.STALLED_REPORTS
                || restartsServer(fault)
                || (fault.restartsNodes()
                        && fault.affectsStorage()
                        && faults.stream()
                                .anyMatch(other -> restartsServer(other)
                                        && other.overlaps(fault.startMicros(), fault.endMicros())));
    }

    private static boolean restartsServer(Fault fault) {
        return fault.restartsNodes() && fault.nodes().stream().anyMatch(node -> node.startsWith("metadata-"));
    }
}
