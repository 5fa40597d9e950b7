package org.keelfs.test.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.journal.log.LogImporter;
import org.keelfs.journal.log.SegmentedLog;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.proto.StoredNodeState;
import org.keelfs.journal.protocol.Positions;
import org.keelfs.sim.Simulation;

/**
 * The contents of the middle or the last of three segments, selected by the first byte. The log must refuse to open, or
 * return only the batches that were written, and report every other one before its end as damaged.
 */
final class JournalSegmentTarget implements FuzzTarget {
    private static final Path DIRECTORY = Path.of("/log");
    private static final int BATCHES_PER_SEGMENT = 4;

    private final List<Batch> batches = new ArrayList<>();

    JournalSegmentTarget() {
        for (int index = 0; index < 3 * BATCHES_PER_SEGMENT; index++) {
            batches.add(Positions.startBatch(
                            1 + index / 3, index == 0 ? Positions.ORIGIN : Positions.getEnd(batches.getLast()))
                    .addRecords(ByteString.copyFromUtf8("record " + index))
                    .build());
        }
    }

    @Override
    public String getInstrumentedClasses() {
        return "org.keelfs.journal.**";
    }

    @Override
    public List<byte[]> createSeedInputs() throws IOException {
        Disk disk = new Simulation(1).getNode("journal").getDisk();
        writeLog(disk);
        return List.of(
                RpcInputs.concatenate(new byte[] {0}, disk.readAllBytes(findSegment(disk, 0))),
                RpcInputs.concatenate(new byte[] {1}, disk.readAllBytes(findSegment(disk, 1))));
    }

    @Override
    public void runInput(byte[] input) throws IOException {
        if (input.length == 0) {
            return;
        }
        Simulation simulation = new Simulation(1);
        NodeRuntime runtime = simulation.getNode("journal").start();
        Disk disk = runtime.getDisk();
        writeLog(disk);
        try (DiskFile file = disk.open(findSegment(disk, input[0]), Disk.OpenMode.OVERWRITE)) {
            file.write(ByteBuffer.wrap(input, 1, input.length - 1), 0);
        }
        SegmentedLog log;
        try {
            log = SegmentedLog.open(
                    runtime,
                    runtime.getEventLoop("journal"),
                    disk,
                    DIRECTORY,
                    StoredNodeState.getDefaultInstance(),
                    1024,
                    _ -> {});
        } catch (IOException e) {
            return;
        }
        for (Batch batch : batches.subList(0, (int) log.getLast().getTransactionId())) {
            long transactionId = batch.getFirstTransactionId();
            boolean isDamaged = log.getDamagedRanges().stream()
                    .anyMatch(range -> range.getFirstTransactionId() <= transactionId
                            && transactionId <= range.end().getTransactionId());
            CompletableFuture<List<Batch>> result = new CompletableFuture<>();
            log.read(transactionId, transactionId, result::complete);
            assertThat(simulation.awaitResult(result)).isEqualTo(isDamaged ? List.of() : List.of(batch));
        }
    }

    private void writeLog(Disk disk) throws IOException {
        try (LogImporter importer = new LogImporter(disk, DIRECTORY, 0, Positions.ORIGIN)) {
            for (int index = 0; index < batches.size(); index += BATCHES_PER_SEGMENT) {
                importer.writeSegment(batches.subList(index, index + BATCHES_PER_SEGMENT));
            }
        }
    }

    private static Path findSegment(Disk disk, int selector) throws IOException {
        return DIRECTORY.resolve(disk.list(DIRECTORY).get(1 + (selector & 1)));
    }
}
