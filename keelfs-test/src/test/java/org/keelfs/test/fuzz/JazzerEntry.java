package org.keelfs.test.fuzz;

import java.io.IOException;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The class that Jazzer calls. Its one argument names the target. */
public final class JazzerEntry {
    static final SortedMap<String, Supplier<FuzzTarget>> TARGETS = new TreeMap<>(Map.of(
            "rpc-frame", RpcFrameTarget::new,
            "client-call", ClientCallTarget::new,
            "data-packet", DataPacketTarget::new,
            "report", ReportTarget::new,
            "edit-record", EditRecordTarget::new,
            "checkpoint", CheckpointTarget::new,
            "checkpoint-layer", CheckpointLayerTarget::new,
            "journal-segment", JournalSegmentTarget::new));

    private static FuzzTarget target;

    private JazzerEntry() {}

    /** Runs an empty input, so that the instrumentation of the target's classes does not count towards an input's timeout. */
    public static void fuzzerInitialize(String[] arguments) throws IOException {
        target = TARGETS.get(arguments[0]).get();
        target.runInput(new byte[0]);
    }

    public static void fuzzerTestOneInput(byte[] input) throws IOException {
        target.runInput(input);
    }
}
