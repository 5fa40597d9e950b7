package org.keelfs.metadata.namespace.object;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.call.ServingClock;
import org.keelfs.metadata.namespace.proto.DeleteEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.SetAttributesEdit;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.s3.proto.Bucket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes abandoned multipart uploads, the temporary files of dead gateways, and unused staging directories. Like a trash
 * checkpoint, each entry stores its age by the {@link ServingClock} as a negative access time, to which every pass adds (I2).
 */
public final class UploadExpirer {
    private static final Logger LOG = LoggerFactory.getLogger(UploadExpirer.class);

    /** A gateway commits a temporary file as soon as it has closed it. */
    private static final Duration TEMPORARY_EXPIRY = Duration.ofHours(1);

    /** Each pass writes a record for each entry, and a failover loses the time since the last one. */
    private static final int PASSES_PER_TEMPORARY_EXPIRY = 12;

    /** The age of an entry that one pass has seen. */
    private static final long INITIAL_AGE_MILLIS = 1;

    private static final int MAX_VISITS_PER_SLICE = 64;
    private static final byte[] NO_NAME = {};
    private static final User SERVER = new User("", Set.of(), true);

    /** Stands for the directory of the copies of compactions. Its name sorts after that of every bucket. */
    private static final Bucket COMPACTION_BUCKET = Bucket.newBuilder()
            .setName("~")
            .setDirectory(Compactions.STAGING_PARENT)
            .build();

    private final CallSupport support;
    private final NamespaceState state;
    private final DirectoryTree tree;
    private final InodeTable inodes;
    private final Clock clock;
    private final long uploadExpiryMillis;
    private final long temporaryExpiryMillis;

    private boolean passRunning;
    private long passStartMillis;
    private long passEndMillis;

    /** The serving time from the start of the previous pass to the start of the running one. */
    private long ageIncrementMillis;

    /** The same from the end of the previous pass, for an entry that it first saw. */
    private long firstAgeIncrementMillis;

    /** The cursor: the last bucket, staging directory and entry that the running pass has finished. */
    private String lastBucketName = "";

    private byte[] lastUserName = NO_NAME;
    private byte[] lastEntryName = NO_NAME;

    public UploadExpirer(CallSupport support, Clock clock) {
        this.support = support;
        this.clock = clock;
        state = support.state();
        tree = state.getTree();
        inodes = tree.getInodes();
        uploadExpiryMillis =
                support.configuration().get(NamespaceSettings.UPLOAD_EXPIRY).toMillis();
        temporaryExpiryMillis = Math.min(uploadExpiryMillis, TEMPORARY_EXPIRY.toMillis());
    }

    /** Returns the directory that holds the staging directories of {@code bucket}, or 0. */
    public static int findStagingRoot(NamespaceState state, Bucket bucket) {
        return findDirectory(state, ObjectPaths.joinPath(bucket.getDirectory(), ObjectPaths.STAGING_NAME));
    }

    /** Restarts the expiry of {@code upload}. It precedes the record of a new part, so that no failover separates them. */
    static void resetAge(InodeTable inodes, EditWriter edits, int upload) {
        if (inodes.getAccessTime(upload) < 0) {
            setAge(edits, upload, 0);
        }
    }

    /** Returns the directory at the absolute path {@code path}, or 0. */
    public static int findDirectory(NamespaceState state, String path) {
        try {
            int inode = new PathResolver(state.getTree(), new Permissions(state))
                    .walkPath(SERVER, path)
                    .getInode();
            return inode != 0 && state.getInodes().isDirectory(inode) ? inode : 0;
        } catch (ClientException _) {
            return 0;
        }
    }

    /** Does a bounded amount of work. Call it every second outside safe mode. */
    public void runSlice() {
        long nowMillis = support.servingClock().getServingMillis();
        if (!passRunning) {
            if (nowMillis - passStartMillis <= temporaryExpiryMillis / PASSES_PER_TEMPORARY_EXPIRY) {
                return;
            }
            passRunning = true;
            ageIncrementMillis = nowMillis - passStartMillis;
            firstAgeIncrementMillis = nowMillis - passEndMillis;
            passStartMillis = nowMillis;
        }
        for (int visitCount = 0; visitCount < MAX_VISITS_PER_SLICE; visitCount++) {
            Bucket bucket = findNextBucket();
            if (bucket == null) {
                lastBucketName = "";
                passRunning = false;
                passEndMillis = nowMillis;
                return;
            }
            visitNextEntry(bucket);
        }
    }

    private @Nullable Bucket findNextBucket() {
        Bucket bucket = state.getS3Registry().findNextBucket(lastBucketName);
        boolean followsLastBucket =
                bucket == null && !lastBucketName.isEmpty() && !lastBucketName.equals(COMPACTION_BUCKET.getName());
        // A second visit in one pass would age the entries twice.
        return followsLastBucket && !state.getS3Registry().isBucketDirectory(Compactions.STAGING_PARENT)
                ? COMPACTION_BUCKET
                : bucket;
    }

    private void visitNextEntry(Bucket bucket) {
        int stagingRoot = findStagingRoot(state, bucket);
        int stagingDirectory = findNextChild(stagingRoot, lastUserName);
        if (stagingDirectory == 0) {
            lastBucketName = bucket.getName();
            lastUserName = NO_NAME;
            deleteIfUnused(stagingRoot);
            return;
        }
        // An earlier release let users give this name to a directory of their own.
        if (!ObjectPaths.isGeneratedName(inodes.getName(stagingDirectory))) {
            lastUserName = inodes.getName(stagingDirectory);
            lastEntryName = NO_NAME;
            return;
        }
        int entry = findNextChild(stagingDirectory, lastEntryName);
        if (entry == 0) {
            lastUserName = inodes.getName(stagingDirectory);
            lastEntryName = NO_NAME;
            deleteIfUnused(stagingDirectory);
            return;
        }
        lastEntryName = inodes.getName(entry);
        if (!inodes.isDirectory(entry)) {
            if (!state.isOpenForWriting(entry) && !tryAdvanceAge(entry, temporaryExpiryMillis)) {
                deleteInode(entry);
            }
        } else if (isUpload(entry) && !tryAdvanceAge(entry, uploadExpiryMillis)) {
            LOG.info(
                    "Deleting the expired upload {}",
                    TextFormat.escapeBytes(ByteString.copyFromUtf8(tree.getPath(entry))));
            deleteInode(entry);
        }
    }

    /** Any other directory was moved here under an earlier release, and may hold what its mover may not delete. */
    private boolean isUpload(int directory) {
        return !state.getStoredObjects().getAttributes(directory).getKey().isEmpty()
                && inodes.getUsageBelow(directory).directoryCount() == 0;
    }

    private int findNextChild(int directory, byte[] startAfter) {
        IntList children = directory != 0 && inodes.isDirectory(directory)
                ? tree.listChildren(directory, startAfter, 1)
                : IntList.of();
        return children.isEmpty() ? 0 : children.getInt(0);
    }

    /** An empty directory holds no data, and the next upload creates it again, so the wall clock suffices. */
    private void deleteIfUnused(int directory) {
        if (directory != 0
                && inodes.isDirectory(directory)
                && inodes.getChildCount(directory) == 0
                && clock.wallTimeMillis() - inodes.getModificationTime(directory) > temporaryExpiryMillis) {
            deleteInode(directory);
        }
    }

    /** Returns false if {@code entry} has become older than {@code expiryMillis}. */
    private boolean tryAdvanceAge(int entry, long expiryMillis) {
        long oldAgeMillis = -inodes.getAccessTime(entry);
        long ageMillis = oldAgeMillis <= 0
                ? INITIAL_AGE_MILLIS
                : oldAgeMillis + (oldAgeMillis == INITIAL_AGE_MILLIS ? firstAgeIncrementMillis : ageIncrementMillis);
        if (ageMillis - INITIAL_AGE_MILLIS > expiryMillis) {
            return false;
        }
        setAge(support.edits(), entry, ageMillis);
        return true;
    }

    private static void setAge(EditWriter edits, int entry, long ageMillis) {
        edits.appendServerEdit(NamespaceEdit.newBuilder()
                .setSetAttributes(SetAttributesEdit.newBuilder().setInode(entry).setAccessTime(-ageMillis)));
    }

    private void deleteInode(int inode) {
        support.edits()
                .appendServerEdit(NamespaceEdit.newBuilder()
                        .setDelete(DeleteEdit.newBuilder().setInode(inode)));
    }
}
