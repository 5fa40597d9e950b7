package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.Futures.DONE;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ClientRequest.AbandonBlock;
import org.keelfs.metadata.api.ClientRequest.AddBlock;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ClientRequest.Fsync;
import org.keelfs.metadata.api.ClientRequest.RenewLease;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.LocatedBlock;

/** One writer, from its create or append to its close or its death. */
final class FileWriter {
    private static final int MAX_SETUP_FAILURE_COUNT = 3;

    private final BlockWriter.Session session;
    private final ReferenceState reference;
    private final DiskChecker disks;
    private final RandomGenerator random;
    private final List<String> excludedNodes = new ArrayList<>();
    private @Nullable BlockWriter openBlock;
    private @Nullable BlockVersion lastBlock;

    FileWriter(BlockWriter.Session session, ReferenceState reference, DiskChecker disks, RandomGenerator random) {
        this.session = session;
        this.reference = reference;
        this.disks = disks;
        this.random = random;
    }

    /** Continues the last block that an append returned, if it can be written to. */
    CompletableFuture<Done> resumeBlock(@Nullable LocatedBlock block) {
        if (block == null || block.nodes().isEmpty()) {
            lastBlock = block == null ? null : block.block();
            return DONE;
        }
        openBlock = createBlockWriter(block);
        return openBlock.setUpAppend();
    }

    /** Closes an append before its setup reaches the members, as the Go client does after a timeout. */
    CompletableFuture<Done> closeBeforeSetup(LocatedBlock block) {
        lastBlock = block.block();
        return closeFile().thenCompose(_ -> createBlockWriter(block).setUpAppend());
    }

    /** Asks for the next block as if the open one were full, as the Go client does after its pipeline has failed. */
    CompletableFuture<Done> skipFailedBlock(LocatedBlock block) {
        lastBlock = new BlockVersion(block.block().blockId(), block.block().generation(), BlockFacts.BLOCK_SIZE);
        return addBlock();
    }

    /** Writes a random number of bytes, and flushes them unless the writer has early acks and streams. */
    CompletableFuture<Done> writePacket() {
        BlockWriter block = openBlock;
        if (block == null) {
            return addBlock().thenCompose(_ -> writePacket());
        }
        boolean firstPacket = !block.hasFlushed();
        int endOffset = (int) Math.min(BlockFacts.BLOCK_SIZE, block.getBlock().length() + 1 + random.nextInt(900));
        if (block.hasEarlyAcks() && random.nextInt(3) > 0) {
            return block.streamPacket(endOffset).thenCompose(_ -> continueStreaming(block));
        }
        return block.writePacket(endOffset, random.nextBoolean()).thenCompose(_ -> {
            if (endOffset == BlockFacts.BLOCK_SIZE) {
                return finalizeBlock();
            }
            // Hadoop's client records the length at a block's first flush, and later on request. The others never do.
            return switch (session.profile() != ClientProfile.JAVA ? 1 : firstPacket ? 0 : random.nextInt(4)) {
                case 0 ->
                    session.client().call(new Fsync(session.path(), session.fileId(), session.clientName(), endOffset));
                case 1 -> session.client().call(new RenewLease(session.clientName()));
                default -> DONE;
            };
        });
    }

    /** Writes and flushes exactly {@code length} bytes, in full blocks. */
    CompletableFuture<Done> writeBytes(long length) {
        BlockWriter block = openBlock;
        if (length == 0) {
            return DONE;
        }
        if (block == null) {
            return addBlock().thenCompose(_ -> writeBytes(length));
        }
        long offset = block.getBlock().length();
        int endOffset = (int) Math.min(BlockFacts.BLOCK_SIZE, offset + length);
        return block.writePacket(endOffset, /* defersSync= */ false)
                .thenCompose(_ -> endOffset == BlockFacts.BLOCK_SIZE
                        ? finalizeBlock()
                        : session.client()
                                .call(new Fsync(session.path(), session.fileId(), session.clientName(), endOffset)))
                .thenCompose(_ -> writeBytes(length - (endOffset - offset)));
    }

    CompletableFuture<Boolean> closeFile() {
        return finalizeBlock()
                .thenCompose(_ -> session.client()
                        .call(new Complete(session.path(), session.fileId(), session.clientName(), lastBlock)));
    }

    private CompletableFuture<Done> continueStreaming(BlockWriter block) {
        long length = block.getBlock().length();
        if (length == BlockFacts.BLOCK_SIZE) {
            return finalizeBlock();
        }
        return switch (random.nextInt(4)) {
            case 0 -> block.insertSyncPoint();
            // Another thread of Hadoop's client, whose hsync has just been acknowledged, records the stream's latest
            // length.
            case 1 ->
                session.profile() == ClientProfile.JAVA
                        ? session.client()
                                .call(new Fsync(session.path(), session.fileId(), session.clientName(), length))
                        : DONE;
            default -> DONE;
        };
    }

    private CompletableFuture<Done> finalizeBlock() {
        BlockWriter block = openBlock;
        openBlock = null;
        return block == null
                ? DONE
                : block.finalizeReplicas().thenApply(done -> {
                    lastBlock = block.getBlock();
                    return done;
                });
    }

    private CompletableFuture<Done> addBlock() {
        if (excludedNodes.size() > MAX_SETUP_FAILURE_COUNT) {
            return Futures.refuse("too many pipelines have failed");
        }
        AddBlock request = new AddBlock(
                session.path(), session.fileId(), session.clientName(), lastBlock, List.copyOf(excludedNodes));
        return session.client().call(request).thenCompose(located -> {
            BlockWriter block = createBlockWriter(located);
            return block.createReplicas().thenCompose(succeeded -> {
                if (succeeded) {
                    openBlock = block;
                    return DONE;
                }
                excludedNodes.addAll(block.getFailedNodes());
                return session.client()
                        .call(new AbandonBlock(
                                session.path(), session.fileId(), session.clientName(), located.block()));
            });
        });
    }

    private BlockWriter createBlockWriter(LocatedBlock block) {
        return new BlockWriter(session, block, reference, disks);
    }
}
