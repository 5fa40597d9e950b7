package org.keelfs.storage.replica;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All replicas of one storage node. Thread-safe. The methods declared here block on a disk, so they run
 * on worker threads. A refusal is a {@link ReplicaException}; any other {@link IOException} is a disk
 * error. An operation on an absent replica fails with NOT_FOUND, NOT_READY, VOLUME_UNAVAILABLE or
 * FILE_MISSING, and only the first proves that the node does not have it.
 */
public interface ReplicaStore extends ReplicaInventory {
    /** Creates an empty open replica for a client's pipeline, on a volume of the store's choice. */
    ReplicaWriter createReplica(long blockId, long generationStamp, ChecksumFormat format) throws IOException;

    /**
     * Reopens a replica for an append or for pipeline recovery in any stage: fences its previous writer,
     * and syncs it under {@code newStamp}. Its stamp must be from {@code minStamp} to {@code newStamp}, and
     * its length from {@code minLength}, the bytes acknowledged to the client, to {@code maxLength}.
     * A replica that already has {@code newStamp} must be finalized, and stays so until the first new byte.
     */
    ReplicaWriter resumeReplica(long blockId, long minStamp, long newStamp, long minLength, long maxLength)
            throws IOException;

    /** The same, with a listener for the time in which the replica is moved from a full volume. */
    default ReplicaWriter resumeReplica(
            long blockId, long minStamp, long newStamp, long minLength, long maxLength, ProgressListener listener)
            throws IOException {
        return resumeReplica(blockId, minStamp, newStamp, minLength, maxLength);
    }

    /**
     * Starts a copy from another node. It is invisible until it is synced or finalized, and then replaces
     * any replica of the block, which goes to the trash. That step fails with EXISTS if
     * the existing replica has a higher stamp; or has the same stamp, is not corrupt, and is being written,
     * longer, or finalized while the copy is not.
     */
    ReplicaWriter createCopy(long blockId, long generationStamp, ChecksumFormat format) throws IOException;

    /** Like {@link #createCopy}, on volume {@code volumeIndex} unless the copy replaces a replica. */
    ReplicaWriter createCopyOnVolume(int volumeIndex, long blockId, long generationStamp, ChecksumFormat format)
            throws IOException;

    /** Opens a replica that is not corrupt and whose generation stamp is at least {@code minStamp}. */
    ReplicaReader openReader(long blockId, long minStamp) throws IOException;

    /**
     * Like {@link #openReader}, but also opens a replica that was deleted recently and is still in the trash, so that a
     * client can finish the version of a file that it has opened. Never use it for the source of a copy (I7).
     */
    ReplicaReader openClientReader(long blockId, long minStamp) throws IOException;

    /**
     * Returns the length that the pipeline has acknowledged, for a replica that {@link #openClientReader} would
     * open; or nothing if it is {@linkplain FencedReplica#restarted restarted}, so that this is unknown.
     */
    OptionalLong getVisibleLength(long blockId, long minStamp) throws IOException;

    /** Like {@link #getVisibleLength}, but it waits for no disk, and returns nothing unless the replica is open in its pipeline. */
    default OptionalLong peekVisibleLength(long blockId, long minStamp) {
        return OptionalLong.empty();
    }

    /**
     * Like {@link #findReplica}, for a caller whose block has the stamp {@code minStamp}. If a recovery has finalized the replica under
     * a later stamp, this returns what readers saw before, as far as that is known.
     */
    default @Nullable Replica findVisibleReplica(long blockId, long minStamp) {
        return findReplica(blockId);
    }

    /**
     * The first step of block recovery: stops the writer, and refuses every writer whose stamp is below
     * {@code recoveryStamp}, also when the replica is absent. Repeatable. Fails with FENCED if a fence or
     * the replica has a higher stamp. A restart drops the fence, and the second step then fails.
     */
    FencedReplica fenceReplica(long blockId, long recoveryStamp) throws IOException;

    /** Makes {@link #createReplica} refuse every stamp below {@code recoveryStamp}, in place of fences that a restart has dropped. */
    default void fenceNewReplicas(long recoveryStamp) {}

    /** Drops every fence, as a restart does. Never blocks. */
    default void dropFences() {}

    /** Stops the writer of each replica with a stamp below {@code endStamp}. Copies go on. */
    default void stopWriters(long endStamp) throws IOException {}

    /**
     * Stops the writer, syncs and verifies the replica, and lists it with its real length. Its stamp and state stay. Repeatable.
     * Fails with CORRUPT if it is damaged.
     */
    Replica sealReplica(long blockId) throws IOException;

    /**
     * Stops the writer and syncs a replica that {@link #resumeReplica} could resume with these stamps. Its stamp, state and visible length
     * stay.
     */
    default Replica syncReplica(long blockId, long minStamp, long newStamp) throws IOException {
        return sealReplica(blockId);
    }

    /**
     * The second step of block recovery: syncs and finalizes a replica fenced with {@code recoveryStamp},
     * under that stamp and at {@code length}, which is at most its own. Repeatable.
     */
    Replica finalizeRecovery(long blockId, long recoveryStamp, long length) throws IOException;

    /** Returns the block's corrupt replica, with the length of its longest prefix that matches its checksums. */
    default Replica measureVerifiedPrefix(long blockId) throws IOException {
        throw new ReplicaException(ReplicaException.Reason.MISMATCH, "Block " + blockId + " has no corrupt replica");
    }

    /**
     * Replaces the block's corrupt replica, which goes to the trash, by a finalized copy of its verified prefix under {@code
     * recoveryStamp}, which is at least its own. Fails with MISMATCH unless {@link #measureVerifiedPrefix} still finds exactly {@code length} bytes.
     */
    default Replica salvageVerifiedPrefix(long blockId, long recoveryStamp, long length) throws IOException {
        throw new ReplicaException(ReplicaException.Reason.MISMATCH, "Block " + blockId + " has no corrupt replica");
    }

    /**
     * Moves the replica with exactly {@code generationStamp} to its volume's trash, with its duplicates, and
     * stops its writer. The move is not synced: after a power loss the replica may be reported again.
     */
    void deleteReplica(long blockId, long generationStamp) throws IOException;

    /** Like {@link #deleteReplica}, but a store with disks syncs the move before it changes the inventory. */
    default void deleteReplicaDurably(long blockId, long generationStamp) throws IOException {
        deleteReplica(blockId, generationStamp);
    }

    /** Returns the blocks for which the start-up scan found files other than the listed replica. Never blocks. */
    List<Long> getDuplicatedBlockIds();

    /** Verifies {@code survivor} and, if it is still the listed replica, moves its block's other files to the trash. */
    void trashDuplicates(Replica survivor) throws IOException;

    /** Makes a few synced test writes on a serving volume, for the caller to time. A store without disks does nothing. */
    default void probeVolume(int volumeIndex) throws IOException {}

    /** Passes each replica in the trash of every serving volume to {@code visitor}, in any order. */
    void visitTrash(Consumer<TrashedReplica> visitor) throws IOException;

    /** Returns all that {@link #visitTrash} passes. A full trash does not fit in a node's heap, so no node calls this. */
    default List<TrashedReplica> listTrash() throws IOException {
        List<TrashedReplica> replicas = new ArrayList<>();
        visitTrash(replicas::add);
        replicas.sort(Comparator.comparingLong(TrashedReplica::deletedAtMillis));
        return replicas;
    }

    /** Moves a result of {@link #visitTrash} back. Fails with EXISTS if the node has a replica of the block. */
    Replica restoreReplica(TrashedReplica trashed) throws IOException;

    /** Returns the bytes last passed to {@link #saveNodeState}, also before a restart; initially empty. Never blocks. */
    byte[] getNodeState();

    /** Durably and atomically replaces a small record, on every volume that works. A call starts only when the
     * previous one has returned or its {@link org.keelfs.core.runtime.StallScope} has stalled. */
    void saveNodeState(byte[] state) throws IOException;
}
