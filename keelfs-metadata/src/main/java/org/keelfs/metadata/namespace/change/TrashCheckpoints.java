package org.keelfs.metadata.namespace.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.ClientRequest.Rename2;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.RenameEdit;
import org.keelfs.metadata.namespace.proto.SetAttributesEdit;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;

/** Names the checkpoints of a trash. */
final class TrashCheckpoints {
    /** Hadoop's {@code -expunge} reads and writes these names too, in its local time zone. */
    private static final DateTimeFormatter CHECKPOINT_FORMAT =
            DateTimeFormatter.ofPattern("yyMMddHHmmss", Locale.ROOT).withZone(ZoneId.systemDefault());

    /**
     * A plain {@code -expunge} deletes a checkpoint whose name is older than the client's {@code fs.trash.interval}, by default 0.
     * It parses these digits as part of the seconds, which then exceed a long and count as 68 years. {@code -immediate} deletes
     * every name that it can parse.
     */
    private static final String SUFFIX = "9".repeat(19);

    private static final Pattern CHECKPOINT_NAME = Pattern.compile("([0-9]{12})(" + SUFFIX + ")?(-[0-9]+)?");
    private static final Pattern CURRENT_PATH = Pattern.compile("(/user/[^/]+/\\.Trash/)Current");

    private final DirectoryTree tree;
    private final InodeTable inodes;
    private final EditWriter edits;
    private final boolean expiryEnabled;

    TrashCheckpoints(CallSupport support) {
        tree = support.state().getTree();
        inodes = tree.getInodes();
        edits = support.edits();
        expiryEnabled =
                !support.configuration().get(NamespaceSettings.TRASH_RETENTION).isZero();
    }

    boolean isCheckpoint(int inode) {
        return inodes.isDirectory(inode) && parseName(new String(inodes.getName(inode), UTF_8)) != null;
    }

    void createCheckpoint(int current, long timeMillis) {
        clearAge(current);
        // Rounds up to a second, so that the name is no earlier than any removal.
        renameDirectory(current, CHECKPOINT_FORMAT.format(Instant.ofEpochMilli(timeMillis + 999)));
    }

    /** Adds the suffix to the name of {@code checkpoint}, and returns whether the name lacked it. */
    boolean protectCheckpoint(int checkpoint) {
        Matcher name = parseName(new String(inodes.getName(checkpoint), UTF_8));
        if (name == null || name.group(2) != null) {
            return false;
        }
        renameDirectory(checkpoint, name.group(1));
        return true;
    }

    /** Returns the name that {@code inode} gets if {@code request} is how {@code -expunge} makes a checkpoint, or null. */
    @Nullable
    ByteString findCheckpointName(Rename2 request, int inode) {
        Matcher source = CURRENT_PATH.matcher(request.sourcePath());
        if (!expiryEnabled
                || !source.matches()
                || !request.targetPath().startsWith(source.group(1))
                || !inodes.isDirectory(inode)) {
            return null;
        }
        Matcher name = parseName(request.targetPath().substring(source.end(1)));
        if (name == null) {
            return null;
        }
        return name.group(2) == null
                ? findFreeName(inodes.getParent(inode), name.group(1))
                : ByteString.copyFromUtf8(name.group());
    }

    /**
     * A checkpoint that was renamed back to {@code Current} has an age, which does not apply to the later removals. Call this
     * before the record that makes {@code current} a checkpoint, so that no failover can come between.
     */
    void clearAge(int current) {
        if (inodes.getAccessTime(current) != 0) {
            edits.appendServerEdit(NamespaceEdit.newBuilder()
                    .setSetAttributes(
                            SetAttributesEdit.newBuilder().setInode(current).setAccessTime(0)));
        }
    }

    /** Returns the groups of {@link #CHECKPOINT_NAME}, or null if {@code name} is not that of a checkpoint. */
    private static @Nullable Matcher parseName(String name) {
        Matcher matcher = CHECKPOINT_NAME.matcher(name);
        if (!matcher.matches()) {
            return null;
        }
        try {
            var _ = CHECKPOINT_FORMAT.parse(matcher.group(1));
            return matcher;
        } catch (DateTimeException notADate) {
            return null;
        }
    }

    private ByteString findFreeName(int trash, String timestamp) {
        String baseName = timestamp + SUFFIX;
        byte[] name = baseName.getBytes(UTF_8);
        for (int number = 1; tree.findChild(trash, name, 0, name.length) != 0; number++) {
            name = (baseName + "-" + number).getBytes(UTF_8);
        }
        return ByteString.copyFrom(name);
    }

    private void renameDirectory(int directory, String timestamp) {
        int trash = inodes.getParent(directory);
        edits.appendServerEdit(NamespaceEdit.newBuilder()
                .setRename(RenameEdit.newBuilder()
                        .setInode(directory)
                        .setNewParent(trash)
                        .setNewName(findFreeName(trash, timestamp))));
    }
}
