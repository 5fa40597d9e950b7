package org.keelfs.metadata.namespace.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.call.ServingClock;
import org.keelfs.metadata.namespace.proto.DeleteEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.SetAttributesEdit;
import org.keelfs.metadata.namespace.snapshot.DirectorySnapshots;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Expires the trash of Hadoop's shell, in HDFS's layout. At each interval, every {@code /user/NAME/.Trash/Current} is
 * renamed to a checkpoint that is named after the time, and checkpoints older than the retention are deleted.
 *
 * <p>Age is measured with the {@link ServingClock}.
 * Each pass adds that time since the previous one to a checkpoint's access time, which directories do not otherwise
 * use. The age is stored negated, because no client can set a negative time. A new active server
 * continues from those values, so a failover or an outage can only delay an expiry.
 */
public final class TrashEmptier {
    static final String HOME_PARENT_NAME = "user";
    static final String TRASH_NAME = ".Trash";

    private static final Logger LOG = LoggerFactory.getLogger(TrashEmptier.class);
    private static final String CURRENT_NAME = "Current";

    private static final Pattern HOME_PATH = Pattern.compile("/" + HOME_PARENT_NAME + "/[^/]+");
    private static final Pattern TRASH_PATH =
            Pattern.compile(HOME_PATH + "/" + Pattern.quote(TRASH_NAME) + "(/.*)?", Pattern.DOTALL);
    private static final int CHECKPOINTS_PER_RETENTION = 12;

    /** A failover loses the time since the last pass, so passes are more frequent than checkpoints. */
    private static final int PASSES_PER_CHECKPOINT = 6;

    private static final int MAX_HOMES_PER_SLICE = 64;

    private static final int ENTRIES_PER_PAGE = 64;
    private static final byte[] BEFORE_FIRST_CHECKPOINT = {'0'};

    private static final int MAX_DELETES_PER_SLICE = 16;

    /** An access time above this is a date that a client has set, and not an age. */
    private static final long MAX_AGE_MILLIS = Duration.ofDays(20 * 365).toMillis();

    /** The age of a new checkpoint. 0 means that no pass has seen it. */
    private static final long INITIAL_AGE_MILLIS = 1;

    private final DirectoryTree tree;
    private final InodeTable inodes;
    private final DirectorySnapshots snapshots;
    private final EditWriter edits;
    private final TrashCheckpoints checkpoints;
    private final ServingClock servingClock;
    private final long retentionMillis;
    private final long checkpointIntervalMillis;
    private final long passIntervalMillis;
    private final long startWallMillis;
    private boolean quorumReached = true;
    private long passStartMillis;
    private long lastSliceMillis;
    private boolean createsCheckpoints;

    /** The time from the start of the previous pass, or this server's activation, to the start of the running pass. */
    private long ageIncrementMillis;

    /** The same from the end of the previous pass, for a checkpoint that it created or first saw. */
    private long firstAgeIncrementMillis;

    /**
     * The name of the last home directory that the running pass has visited, or null between passes. The first pass
     * starts at once and adds no age, so that the checkpoints of an earlier release get their protected names.
     */
    private byte @Nullable [] lastHomeName = new byte[0];

    /** The name after which the pass continues in the trash of the next home directory. */
    private byte[] lastEntryName = BEFORE_FIRST_CHECKPOINT;

    public TrashEmptier(CallSupport support, Clock clock) {
        this.tree = support.state().getTree();
        this.inodes = tree.getInodes();
        this.snapshots = support.state().getSnapshots().getCatalog();
        this.edits = support.edits();
        servingClock = support.servingClock();
        checkpoints = new TrashCheckpoints(support);
        retentionMillis =
                support.configuration().get(NamespaceSettings.TRASH_RETENTION).toMillis();
        checkpointIntervalMillis = Math.max(1000, retentionMillis / CHECKPOINTS_PER_RETENTION);
        passIntervalMillis = Math.max(1000, checkpointIntervalMillis / PASSES_PER_CHECKPOINT);
        startWallMillis = clock.wallTimeMillis();
        passStartMillis = startWallMillis;
        lastSliceMillis = startWallMillis;
    }

    /** Called when the server loses or regains its journal majority. */
    public void setQuorumReached(boolean quorumReached) {
        this.quorumReached = quorumReached;
    }

    /** Returns whether moving {@code directory} to {@code targetPath} newly exposes something in it to the expiry. */
    static boolean entersTrash(DirectoryTree tree, int directory, String targetPath) {
        return HOME_PATH.matcher(targetPath).matches()
                ? tree.findChild(directory, TRASH_NAME.getBytes(UTF_8), 0, TRASH_NAME.length()) != 0
                : TRASH_PATH.matcher(targetPath).matches()
                        && !TRASH_PATH.matcher(tree.getPath(directory)).matches();
    }

    /** Returns whether {@code directory} is in a trash, whose expiry a snapshot of it would stop. */
    public static boolean isRemoved(DirectoryTree tree, int directory) {
        return directory != DirectoryTree.ROOT
                && TRASH_PATH
                        .matcher(tree.getPath(tree.getInodes().getParent(directory)))
                        .matches();
    }

    /** Does a bounded amount of work. Call it every second outside safe mode. */
    public void runSlice() {
        if (retentionMillis == 0 || !quorumReached) {
            return;
        }
        long steadyMillis = startWallMillis + servingClock.getServingMillis();
        long checkpointMillis = servingClock.getLatestWallMillis();
        byte[] startAfter = lastHomeName;
        if (startAfter == null) {
            if (steadyMillis / passIntervalMillis == passStartMillis / passIntervalMillis) {
                return;
            }
            createsCheckpoints = steadyMillis / checkpointIntervalMillis != passStartMillis / checkpointIntervalMillis;
            startAfter = new byte[0];
            ageIncrementMillis = steadyMillis - passStartMillis;
            firstAgeIncrementMillis = steadyMillis - lastSliceMillis;
            passStartMillis = steadyMillis;
        }
        int homeParent = findDirectory(DirectoryTree.ROOT, HOME_PARENT_NAME);
        IntList homes = homeParent == 0 ? IntList.of() : tree.listChildren(homeParent, startAfter, MAX_HOMES_PER_SLICE);
        lastHomeName = null;
        int deleteCount = 0;
        for (int index = 0; index < homes.size() && deleteCount < MAX_DELETES_PER_SLICE; index++) {
            lastHomeName = index == 0 ? startAfter : lastHomeName;
            int trash = findDirectory(homes.getInt(index), TRASH_NAME);
            if (trash != 0) {
                IntList entries = tree.listChildren(trash, lastEntryName, ENTRIES_PER_PAGE);
                if (entries.size() == ENTRIES_PER_PAGE) {
                    lastEntryName = inodes.getName(entries.getInt(ENTRIES_PER_PAGE - 1));
                    expireCheckpoints(entries);
                    break;
                }
                deleteCount += expireCheckpoints(entries);
                if (createsCheckpoints) {
                    createCheckpoint(trash, checkpointMillis);
                }
            }
            lastHomeName = inodes.getName(homes.getInt(index));
            lastEntryName = BEFORE_FIRST_CHECKPOINT;
        }
        lastSliceMillis = steadyMillis;
    }

    /** Advances the age of each checkpoint among {@code entries}, deletes those above the retention, and returns their number. */
    private int expireCheckpoints(IntList entries) {
        entries.removeIf(entry -> !checkpoints.isCheckpoint(entry));
        int deleteCount = 0;
        for (int checkpoint : entries) {
            if (checkpoints.protectCheckpoint(checkpoint)) {
                // The new name can be on a later page, and one pass must not age a checkpoint twice.
                continue;
            }
            long oldAgeMillis = -inodes.getAccessTime(checkpoint);
            long ageMillis =
                    oldAgeMillis + (oldAgeMillis == INITIAL_AGE_MILLIS ? firstAgeIncrementMillis : ageIncrementMillis);
            if (oldAgeMillis <= 0 || oldAgeMillis > MAX_AGE_MILLIS) {
                setAge(checkpoint, INITIAL_AGE_MILLIS);
            } else if (ageMillis - INITIAL_AGE_MILLIS <= retentionMillis) {
                setAge(checkpoint, ageMillis);
            } else {
                deleteCheckpoint(checkpoint);
                deleteCount++;
            }
        }
        return deleteCount;
    }

    private void deleteCheckpoint(int checkpoint) {
        // Only an earlier release took snapshots in a trash.
        int root = snapshots.findRootWithSnapshots(checkpoint);
        if (root != 0) {
            LOG.warn("An expired trash checkpoint stays until the snapshots of {} are deleted", escapePath(root));
            return;
        }
        LOG.info("Deleting the expired trash checkpoint {}", escapePath(checkpoint));
        edits.appendServerEdit(
                NamespaceEdit.newBuilder().setDelete(DeleteEdit.newBuilder().setInode(checkpoint)));
    }

    private String escapePath(int inode) {
        return TextFormat.escapeBytes(ByteString.copyFromUtf8(tree.getPath(inode)));
    }

    private void setAge(int checkpoint, long ageMillis) {
        if (inodes.getAccessTime(checkpoint) == -ageMillis) {
            return;
        }
        edits.appendServerEdit(NamespaceEdit.newBuilder()
                .setSetAttributes(
                        SetAttributesEdit.newBuilder().setInode(checkpoint).setAccessTime(-ageMillis)));
    }

    private void createCheckpoint(int trash, long timeMillis) {
        int current = findDirectory(trash, CURRENT_NAME);
        if (current != 0) {
            checkpoints.createCheckpoint(current, timeMillis);
            setAge(current, INITIAL_AGE_MILLIS);
        }
    }

    private int findDirectory(int parent, String name) {
        int child = tree.findChild(parent, name.getBytes(UTF_8), 0, name.length());
        return child != 0 && inodes.isDirectory(child) ? child : 0;
    }
}
