package org.keelfs.core.version;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The newest version whose stored formats a node may write. It only rises: a node reads every version up to {@link
 * #NEWEST}, but writes nothing that the previous release cannot read until an operator finalizes the upgrade. Connections
 * negotiate their wire version from the same numbers. Thread-safe.
 */
public final class FeatureVersion {
    /** Only stored data has this version. */
    public static final int V1 = 1;

    /** Only stored data has this version. */
    public static final int V2 = 2;

    /** Only stored data has this version. */
    public static final int V3 = 3;

    /** The formats that docs/internals/formats.md lists for version 4. */
    public static final int V4 = 4;

    /** The formats that docs/internals/formats.md lists for version 5. */
    public static final int V5 = 5;

    /** The version of the previous release. No peer may be older, and the first active server raises older data to it. */
    public static final int OLDEST_RUNNING = V4;

    /** The newest version that this release supports. */
    public static final int NEWEST = V5;

    /** Sealed blocks, with which a truncate or a restore needs no storage node. */
    public static final int SEALED_BLOCKS = V4;

    /** The log holds the journal nodes and metadata servers, which can then change. */
    public static final int MEMBERSHIP = V4;

    /** A block's row bounds its number of replicas, and records change that bound. */
    public static final int REPLICA_BOUNDS = V4;

    /** S3 copies an ACL to new directories, and recognizes implicit ones by values instead of ids. */
    public static final int S3_INHERITED_ACCESS = V5;

    /** The journal records retried and conditional S3 requests by their invocation ids. */
    public static final int S3_INVOCATIONS = V5;

    /** An open of libhdfs3 that lacks the location of its first block is journaled under a second key. */
    public static final int FIRST_BLOCK_OPENS = V5;

    /** A watch stores for how much serving time it has had no reader. */
    public static final int WATCH_IDLE_TIMES = V5;

    /** A schedule's rule stores the ranges of periods that it has done. */
    public static final int SCHEDULE_HISTORY = V5;

    /** A concat, a declared loss and a restore can advance a file's truncate marker, and S3 entity tags derive from that marker. */
    public static final int CONTENT_MARKERS = V5;

    /** The retained bytes include the replicas that only snapshots need, and a retained block keeps no others. */
    public static final int SAVED_REPLICAS = V5;

    /** A record that frees rows counts each block, copy and extended attribute that a step visits. */
    public static final int RECLAIM_ROW_COSTS = V5;

    /** The journal's marks name the current directory of each journal node and metadata server. */
    public static final int DIRECTORY_IDS = V5;

    /** A storage node answers a probe on its report stream. Only a wire version. */
    public static final int REPORT_PROBES = V5;

    /** One message can stand for several orders, or for several requests or pieces of copies. Only a wire version. */
    public static final int MESSAGE_BATCHES = V5;

    /** A storage node closes its order connections and lists its running orders if its report stream asks. Only a wire version. */
    public static final int ORDER_RESETS = V5;

    /** A record closes the block of an idle stream for its repair, and another reopens it under the same lease. */
    public static final int IDLE_BLOCK_CLOSES = V5;

    /** The record of a restore removes every delegation token. */
    public static final int RESTORE_ENDS_TOKENS = V5;

    /** The age of a trash checkpoint makes no event in the change feed. */
    public static final int HIDDEN_TRASH_AGES = V5;

    /** A block's row has a digest of its holders in place of that bound. */
    public static final int HOLDER_DIGESTS = V5;

    /** A volume's return can be journaled before the holder digests include its replicas. */
    public static final int UNCOUNTED_RETURNS = V5;

    /** A gateway can create the temporary file of an upload with {@code stageObject}, and close it with the commit. */
    public static final int S3_MERGED_CALLS = V5;

    /** Every storage node marks the copies that may be a prefix of their block. */
    public static final int PREFIX_FLAGS = V5;

    private final AtomicInteger number = new AtomicInteger(V1);
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    /** Returns the version of a new cluster. */
    public static FeatureVersion createNewest() {
        FeatureVersion version = new FeatureVersion();
        version.raiseTo(NEWEST);
        return version;
    }

    /** Returns the version that a protobuf field states. Version 1 has no such fields, so they read as 0. */
    public static int decodeField(int fieldValue) {
        return Math.max(V1, fieldValue);
    }

    /** Returns why this release does not join a cluster that an earlier one runs at {@code version}. */
    public static String describeRefusedCluster(int version) {
        return "an earlier release runs this cluster at feature version " + version
                + ". Finalize it at version " + OLDEST_RUNNING
                + " with that release first, or stop every node and start all of them with this release";
    }

    public int getNumber() {
        return number.get();
    }

    public boolean isAtLeast(int version) {
        return number.get() >= version;
    }

    /** Raises the version and runs the listeners on this thread. Does nothing unless {@code version} is higher. */
    public void raiseTo(int version) {
        if (!isAtLeast(version) && number.getAndAccumulate(version, Math::max) < version) {
            listeners.forEach(Runnable::run);
        }
    }

    public void addListener(Runnable listener) {
        listeners.add(listener);
    }
}
