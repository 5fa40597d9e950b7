package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.Violations.check;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.proto.CompactObjectEdit;
import org.keelfs.metadata.s3.proto.ObjectAttributes;
import org.keelfs.test.simulation.SnapshotChecker.Block;

/**
 * Checks each committed compaction. A simulated writer's bytes depend on its block, so a copy stands for the blocks that its gateway
 * has read: the file must still have exactly those.
 */
final class CompactionChecker {
    static final Duration READER_TIMEOUT = Duration.ofSeconds(1);

    /** What a compaction must not change. */
    private record Identity(
            long fileId, long length, long modificationTime, ObjectAttributes attributes, String etag) {}

    private final SimulatedCluster cluster;
    private final NamespaceState namespace;
    private final Map<Long, List<Block>> sourcesByCopyFileId = new HashMap<>();

    /** When the last call began that granted a file's blocks to an HDFS client, by its first block. */
    private final Map<Long, Long> grantNanosByBlockId = new HashMap<>();

    private int compactionCount;

    CompactionChecker(SimulatedCluster cluster, NamespaceState namespace) {
        this.cluster = cluster;
        this.namespace = namespace;
    }

    int getCompactionCount() {
        return compactionCount;
    }

    void noteCopy(long copyFileId, LocatedBlocks source) {
        sourcesByCopyFileId.put(
                copyFileId,
                source.blocks().stream()
                        .map(block ->
                                new Block(block.block().blockId(), block.block().length()))
                        .toList());
    }

    void noteGrant(LocatedBlocks granted, long startNanos) {
        if (!granted.blocks().isEmpty()) {
            grantNanosByBlockId.merge(granted.blocks().getFirst().block().blockId(), startNanos, Math::max);
        }
    }

    /** Runs {@code application}, which applies {@code edit}. */
    void checkCompaction(CompactObjectEdit edit, Runnable application) {
        int file = edit.getInode();
        Identity identity = readIdentity(file);
        List<Block> oldBlocks = listBlocks(file);
        List<Block> newBlocks = listBlocks(edit.getCopy());
        List<Block> source =
                sourcesByCopyFileId.getOrDefault(namespace.getInodes().getFileId(edit.getCopy()), List.of());
        check(oldBlocks.equals(source), "P1: a copy of %s replaced the blocks %s", source, oldBlocks);
        check(!namespace.isOpenForWriting(file), "P1: %s was compacted while it was open", identity);
        Long grantNanos = grantNanosByBlockId.get(oldBlocks.getFirst().blockId());
        check(
                grantNanos == null
                        || cluster.hasWrongServerClock()
                        || cluster.simulation.nowNanos() - grantNanos >= READER_TIMEOUT.toNanos(),
                "%s was compacted within %s of an open",
                identity,
                READER_TIMEOUT);
        application.run();
        compactionCount++;
        check(readIdentity(file).equals(identity), "a compaction changed %s to %s", identity, readIdentity(file));
        check(listBlocks(file).equals(newBlocks), "P1: a compaction left %s, not %s", listBlocks(file), newBlocks);
    }

    private Identity readIdentity(int file) {
        return new Identity(
                namespace.getInodes().getFileId(file),
                namespace.getInodes().getLength(file),
                namespace.getInodes().getModificationTime(file),
                namespace.getStoredObjects().getAttributes(file),
                namespace.getStoredObjects().getOpaqueETag(file));
    }

    private List<Block> listBlocks(int file) {
        List<Block> blocks = new ArrayList<>();
        for (long blockId = namespace.getFileBlocks().getFirstBlock(file);
                blockId != BlockTable.NO_BLOCK;
                blockId = namespace.getFileBlocks().getNextBlock(blockId)) {
            blocks.add(new Block(blockId, namespace.getFileBlocks().getLength(blockId)));
        }
        return blocks;
    }
}
