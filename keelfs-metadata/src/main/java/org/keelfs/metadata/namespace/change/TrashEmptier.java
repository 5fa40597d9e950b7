package org.keelfs.metadata.namespace.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.proto.DeleteEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.RenameEdit;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Expires the trash of Hadoop's shell, in HDFS's layout. At each interval, every {@code /user/NAME/.Trash/Current} is
 * renamed to a checkpoint that is named after the time, and checkpoints older than the retention are deleted. All state
 * is in those names, so a new active server continues without any handover.
 */
public final class TrashEmptier {
    static final String HOME_PARENT_NAME = "user";
    static final String TRASH_NAME = ".Trash";

    private static final Logger LOG = LoggerFactory.getLogger(TrashEmptier.class);
    private static final String CURRENT_NAME = "Current";

    /** Hadoop's {@code -expunge} reads and writes these names too, in its local time zone. */
    private static final DateTimeFormatter CHECKPOINT_FORMAT =
            DateTimeFormatter.ofPattern("yyMMddHHmmss", Locale.ROOT).withZone(ZoneId.systemDefault());

    private static final Pattern CHECKPOINT_NAME = Pattern.compile("([0-9]{12})(-[0-9]+)?");
    private static final int CHECKPOINTS_PER_RETENTION = 12;
    private static final int MAX_HOMES_PER_SLICE = 64;

    /** Checkpoints sort oldest first, so the others are reached in later passes. */
    private static final int MAX_ENTRIES_PER_TRASH = 64;

    private static final int MAX_DELETES_PER_SLICE = 16;

    private final DirectoryTree tree;
    private final InodeTable inodes;
    private final EditWriter edits;
    private final Clock clock;
    private final long retentionMillis;
    private final long intervalMillis;
    private final long startWallMillis;
    private final long startNanos;
    private long passNumber;

    /** The name of the last home directory that the running pass has visited, or null between passes. */
    private byte @Nullable [] lastHomeName;

    public TrashEmptier(CallSupport support, Clock clock) {
        this.tree = support.state().getTree();
        this.inodes = tree.getInodes();
        this.edits = support.edits();
        this.clock = clock;
        retentionMillis =
                support.configuration().get(NamespaceSettings.TRASH_RETENTION).toMillis();
        intervalMillis = Math.max(1000, retentionMillis / CHECKPOINTS_PER_RETENTION);
        startWallMillis = clock.wallTimeMillis();
        startNanos = clock.nowNanos();
        passNumber = startWallMillis / intervalMillis;
    }

    /** Does a bounded amount of work. Nothing expires while the cluster can roll back to a release without expiry. */
    public void runSlice() {
        if (retentionMillis == 0 || !edits.isVersion2()) {
            return;
        }
        // A jump of the wall clock in either direction can only delay an expiry.
        long steadyMillis = startWallMillis + (clock.nowNanos() - startNanos) / 1_000_000;
        long checkpointMillis = Math.max(steadyMillis, clock.wallTimeMillis());
        long expiryMillis = Math.min(steadyMillis, clock.wallTimeMillis()) - retentionMillis;
        byte[] startAfter = lastHomeName;
        if (startAfter == null) {
            if (steadyMillis / intervalMillis == passNumber) {
                return;
            }
            passNumber = steadyMillis / intervalMillis;
            startAfter = new byte[0];
        }
        int homeParent = findDirectory(DirectoryTree.ROOT, HOME_PARENT_NAME);
        IntList homes = homeParent == 0 ? IntList.of() : tree.listChildren(homeParent, startAfter, MAX_HOMES_PER_SLICE);
        lastHomeName = null;
        int deleteCount = 0;
        for (int index = 0; index < homes.size() && deleteCount < MAX_DELETES_PER_SLICE; index++) {
            lastHomeName = inodes.getName(homes.getInt(index));
            int trash = findDirectory(homes.getInt(index), TRASH_NAME);
            if (trash != 0) {
                deleteCount += deleteCheckpoints(trash, expiryMillis);
                createCheckpoint(trash, checkpointMillis);
            }
        }
    }

    /** Deletes the checkpoints from before {@code expiryMillis}, and returns their number. */
    private int deleteCheckpoints(int trash, long expiryMillis) {
        IntList entries = tree.listChildren(trash, new byte[] {'0'}, MAX_ENTRIES_PER_TRASH);
        entries.removeIf(entry -> getCheckpointMillis(entry) >= expiryMillis);
        entries.forEach(checkpoint -> {
            LOG.info(
                    "Deleting the expired trash checkpoint {}",
                    TextFormat.escapeBytes(ByteString.copyFromUtf8(tree.getPath(checkpoint))));
            edits.appendServerEdit(
                    NamespaceEdit.newBuilder().setDelete(DeleteEdit.newBuilder().setInode(checkpoint)));
        });
        return entries.size();
    }

    private void createCheckpoint(int trash, long timeMillis) {
        int current = findDirectory(trash, CURRENT_NAME);
        // Rounds up to a second, so that the name is no earlier than any removal.
        byte[] name =
                CHECKPOINT_FORMAT.format(Instant.ofEpochMilli(timeMillis + 999)).getBytes(UTF_8);
        if (current != 0 && tree.findChild(trash, name, 0, name.length) == 0) {
            edits.appendServerEdit(NamespaceEdit.newBuilder()
                    .setRename(RenameEdit.newBuilder()
                            .setInode(current)
                            .setNewParent(trash)
                            .setNewName(ByteString.copyFrom(name))));
        }
    }

    /** Returns the time in the name of {@code inode}, or the largest value if it is no checkpoint. */
    private long getCheckpointMillis(int inode) {
        Matcher matcher = CHECKPOINT_NAME.matcher(new String(inodes.getName(inode), UTF_8));
        try {
            return matcher.matches()
                    ? CHECKPOINT_FORMAT
                            .parse(matcher.group(1), ZonedDateTime::from)
                            .withLaterOffsetAtOverlap()
                            .toInstant()
                            .toEpochMilli()
                    : Long.MAX_VALUE;
        } catch (DateTimeException notADate) {
            return Long.MAX_VALUE;
        }
    }

    private int findDirectory(int parent, String name) {
        int child = tree.findChild(parent, name.getBytes(UTF_8), 0, name.length());
        return child != 0 && inodes.isDirectory(child) ? child : 0;
    }
}
