package org.keelfs.metadata.placement;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntToLongFunction;
import org.keelfs.core.report.proto.VolumeHealth;
import org.keelfs.core.report.proto.VolumeStatus;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.block.BlockListener;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.membership.NodeHeartbeat;

/**
 * An upper bound on the bytes that each node's heartbeat does not show yet: the whole size of each block that this server
 * has opened, and the length of each that has just closed. Active server only; called on the apply thread.
 */
public final class SpaceReservations implements BlockListener, AutoCloseable {
    /** Covers a volume's space check and the next heartbeat. */
    private static final long RELEASE_DELAY_NANOS = Duration.ofSeconds(3).toNanos();

    /** Bounds the heap. The oldest open block, which is the most likely to be idle, loses its reservation. */
    private static final int MAX_OPEN_BLOCK_COUNT = 100_000;

    private record Reservation(IntList nodeIndexes, long byteCount, long createdNanos) {}

    private final Clock clock;
    private final BlockTable blocks;
    private final IntToLongFunction blockSizeByInode;
    private final Long2ObjectLinkedOpenHashMap<Reservation> reservationsByOpenBlock =
            new Long2ObjectLinkedOpenHashMap<>();
    private final Queue<Reservation> closedBlockReservations = new ArrayDeque<>();
    private final Int2LongOpenHashMap reservedBytesByNode = new Int2LongOpenHashMap();

    public SpaceReservations(Clock clock, BlockTable blocks, IntToLongFunction blockSizeByInode) {
        this.clock = clock;
        this.blocks = blocks;
        this.blockSizeByInode = blockSizeByInode;
        blocks.addListener(this);
    }

    @Override
    public void onPipelineChanged(long blockId, int[] memberNodeIndexes) {
        releaseOpenBlock(blockId);
        long blockBytes = blockSizeByInode.applyAsLong(blocks.getOwner(blockId));
        reservationsByOpenBlock.put(blockId, reserveBytes(memberNodeIndexes, blockBytes));
        if (reservationsByOpenBlock.size() > MAX_OPEN_BLOCK_COUNT) {
            releaseOpenBlock(reservationsByOpenBlock.firstLongKey());
        }
    }

    @Override
    public void onBlockClosed(long blockId, int[] memberNodeIndexes) {
        releaseOpenBlock(blockId);
        releaseClosedBlocks();
        closedBlockReservations.add(reserveBytes(memberNodeIndexes, blocks.getLength(blockId)));
    }

    @Override
    public void onBlockDeleted(long blockId) {
        releaseOpenBlock(blockId);
    }

    @Override
    public void close() {
        blocks.removeListener(this);
    }

    /** Returns whether the node has space for {@code blockBytes} even if all of its open blocks reach their full size. */
    boolean hasUnreservedSpace(int nodeIndex, NodeHeartbeat heartbeat, long blockBytes) {
        long maxRemainderBytes = heartbeat.message().getVolumesCount() * blockBytes;
        if (heartbeat.availableBytes() - maxRemainderBytes >= reservedBytesByNode.get(nodeIndex) + blockBytes) {
            return true;
        }
        releaseClosedBlocks();
        // A replica cannot span volumes, so only whole blocks count.
        long usableBytes = heartbeat.message().getVolumesList().stream()
                .filter(volume -> volume.getHealth() == VolumeHealth.VOLUME_HEALTH_READY)
                .mapToLong(VolumeStatus::getAvailableBytes)
                .map(availableBytes -> availableBytes - availableBytes % Math.max(1, blockBytes))
                .sum();
        return usableBytes >= reservedBytesByNode.get(nodeIndex) + blockBytes;
    }

    private Reservation reserveBytes(int[] nodeIndexes, long byteCount) {
        Reservation reservation = new Reservation(IntList.of(nodeIndexes.clone()), byteCount, clock.nowNanos());
        reservation.nodeIndexes().forEach(nodeIndex -> reservedBytesByNode.addTo(nodeIndex, byteCount));
        return reservation;
    }

    private void releaseOpenBlock(long blockId) {
        Reservation reservation = reservationsByOpenBlock.remove(blockId);
        if (reservation != null) {
            releaseBytes(reservation);
        }
    }

    private void releaseClosedBlocks() {
        long nowNanos = clock.nowNanos();
        while (!closedBlockReservations.isEmpty()
                && nowNanos - closedBlockReservations.element().createdNanos() > RELEASE_DELAY_NANOS) {
            releaseBytes(closedBlockReservations.remove());
        }
    }

    private void releaseBytes(Reservation reservation) {
        reservation.nodeIndexes().forEach(nodeIndex -> reservedBytesByNode.addTo(nodeIndex, -reservation.byteCount()));
    }
}
