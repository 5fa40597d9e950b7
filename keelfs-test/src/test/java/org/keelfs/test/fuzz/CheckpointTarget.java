package org.keelfs.test.fuzz;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.keelfs.core.disk.RecordFile;
import org.keelfs.journal.checkpoint.Checkpoint;
import org.keelfs.journal.proto.StoredCheckpoint;
import org.keelfs.metadata.checkpoint.CheckpointLayout;
import org.keelfs.metadata.checkpoint.DurableState;
import org.keelfs.metadata.server.MetadataState;
import org.keelfs.test.simulation.FuzzedCluster;

/**
 * The parsed parts of a checkpoint, selected by the first byte: its file, its manifest, or one component's section. The
 * table chunks are copied, not parsed.
 */
final class CheckpointTarget implements FuzzTarget {
    private static final int FILE = 0;
    private static final int MANIFEST = 1;
    private static final int FIRST_SECTION = 2;

    private final FuzzedCluster cluster = new FuzzedCluster();
    private final StoredCheckpoint stored = cluster.getCheckpoint();

    @Override
    public String getInstrumentedClasses() {
        return "org.keelfs.journal.disk.**:org.keelfs.metadata.**";
    }

    @Override
    public List<byte[]> createSeedInputs() throws IOException {
        MetadataState state = cluster.createEmptyState();
        cluster.getEditRecords().forEach(state::apply);
        List<byte[]> parts = new ArrayList<>(List.of(
                RecordFile.VERSIONED.encode(stored), stored.getManifest().toByteArray()));
        state.getDurableComponents()
                .forEach(component -> parts.add(component.saveSection().toByteArray()));
        List<byte[]> inputs = new ArrayList<>();
        parts.forEach(part -> inputs.add(RpcInputs.concatenate(new byte[] {(byte) inputs.size()}, part)));
        return inputs;
    }

    @Override
    public void runInput(byte[] input) {
        if (input.length == 0) {
            return;
        }
        byte[] contents = Arrays.copyOfRange(input, 1, input.length);
        List<DurableState> components = cluster.createEmptyState().getDurableComponents();
        int part = Byte.toUnsignedInt(input[0]) % (FIRST_SECTION + components.size());
        try {
            switch (part) {
                case FILE -> RecordFile.VERSIONED.decode(Path.of("input"), contents, StoredCheckpoint.parser());
                case MANIFEST ->
                    new CheckpointLayout(components)
                            .parseImage(new Checkpoint(1, ByteString.copyFrom(contents), stored.getChunkKeysList()));
                default -> loadSection(components.get(part - FIRST_SECTION), contents);
            }
        } catch (IOException e) {
            // The input was refused.
        }
    }

    /** The loader falls back to the older checkpoint after any exception; it cannot after an error or a hang. */
    private static void loadSection(DurableState component, byte[] contents) throws IOException {
        try {
            component.loadSection(ByteString.copyFrom(contents));
        } catch (RuntimeException e) {
            throw new IOException("section " + component.getName() + " is inconsistent", e);
        }
    }
}
