package org.keelfs.metadata.namespace;

import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.StampCounter;
import org.keelfs.metadata.checkpoint.DurableState;
import org.keelfs.metadata.checkpoint.FieldCodec;
import org.keelfs.metadata.lease.LeaseTable;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.namespace.events.ChangeFeed;
import org.keelfs.metadata.namespace.proto.DirectoryQuota;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.NamespaceSection;
import org.keelfs.metadata.namespace.proto.SharedAcl;
import org.keelfs.metadata.namespace.proto.StoredOwnership;
import org.keelfs.metadata.namespace.proto.UpdateXAttrEdit;
import org.keelfs.metadata.namespace.snapshot.DirectorySnapshotState;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.retry.CallOutcome;
import org.keelfs.metadata.retry.RetryCache;
import org.keelfs.metadata.s3.S3Registry;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;
import org.keelfs.metadata.table.UndoLog;

/** The durable namespace: the tree, the leases and the retry cache. Only {@link #apply} changes it (I3). */
public final class NamespaceState implements DurableState {
    private final DirectoryTree tree;
    private final FileBlocks fileBlocks;
    private final RetryCache retryCache;
    private final OwnershipTable ownerships;
    private final LeaseTable leases;
    private final AclTable acls;
    private final QuotaTable quotas;
    private final PartialOpenTable partialOpens;
    private final DelegationTokenTable delegationTokens;
    private final DirectorySnapshotState snapshots;
    private final SnapshotRetention retention;
    private final DirectorySnapshotEdits snapshotEdits;
    private final TreeEdits treeEdits;
    private final FileEdits fileEdits;
    private final StoredObjects storedObjects;
    private final ImplicitDirectories implicitDirectories;
    private final ObjectEdits objectEdits;
    private final S3Registry s3Registry;
    private final InvocationTable invocations;
    private final StampCounter stamps;
    private final ScheduleTable schedules;
    private final ChangeFeed changeFeed;
    private final EventRecorder eventRecorder;
    /** Held while an edit is applied. Readers on other threads only validate against it, and never block. */
    private final StampedLock editLock = new StampedLock();

    private final UndoLog undoLog;
    private final AtomicLong joinedFileCount = new AtomicLong();
    private int firstFeatureVersion;
    private CallOutcome lastOutcome = new CallOutcome(0, 0, 0, 0);

    public NamespaceState(TableMemory memory, BlockTable blocks) {
        tree = new DirectoryTree(memory);
        snapshots = new DirectorySnapshotState(memory, tree, blocks);
        fileBlocks = new FileBlocks(tree.getInodes(), blocks, snapshots.getBlockLists());
        retryCache = new RetryCache(memory);
        partialOpens = new PartialOpenTable(memory);
        delegationTokens = new DelegationTokenTable(memory);
        undoLog = blocks.getUndoLog();
        ownerships = new OwnershipTable(undoLog);
        leases = new LeaseTable(undoLog);
        acls = new AclTable(tree.getInodes(), ownerships, undoLog);
        quotas = new QuotaTable(tree, fileBlocks, snapshots, undoLog);
        retention = new SnapshotRetention(tree, fileBlocks, acls, ownerships, leases, snapshots);
        snapshotEdits = new DirectorySnapshotEdits(tree, fileBlocks, acls, snapshots, retention);
        treeEdits = new TreeEdits(tree, fileBlocks, ownerships, leases, acls, quotas, retention);
        fileEdits = new FileEdits(tree, fileBlocks, leases, treeEdits);
        storedObjects = new StoredObjects(tree.getInodes(), fileBlocks);
        implicitDirectories = new ImplicitDirectories(tree.getInodes(), acls, ownerships, quotas, storedObjects);
        objectEdits =
                new ObjectEdits(tree, fileBlocks, acls, ownerships, treeEdits, storedObjects, implicitDirectories);
        s3Registry = new S3Registry(memory);
        invocations = new InvocationTable(memory);
        stamps = blocks.getStampCounter();
        schedules = new ScheduleTable(undoLog);
        changeFeed = new ChangeFeed(memory, undoLog);
        eventRecorder = new EventRecorder(this, changeFeed);
    }

    /** Applies a record that holds a namespace edit or an edit of the S3 registry. */
    public void apply(EditRecord record) {
        if (record.hasS3Registry()) {
            s3Registry.apply(record.getS3Registry());
            return;
        }
        int sourceCount = record.getNamespace().getConcat().getSourcesCount()
                + record.getNamespace().getCommitObject().getSourcesCount();
        if (sourceCount > 1) {
            joinedFileCount.addAndGet(sourceCount);
        }
        boolean recordsEvents = changeFeed.hasWatches();
        if (recordsEvents) {
            eventRecorder.beginEdit(record.getNamespace(), record.getTimeMillis());
        }
        long stamp = editLock.writeLock();
        // An edit that throws leaves the lock held, so that nobody reads its partial effect before the server halts.
        lastOutcome = applyEdit(record.getNamespace(), record.getTimeMillis());
        editLock.unlockWrite(stamp);
        if (recordsEvents) {
            eventRecorder.finishEdit(record.getNamespace());
        }
        if (record.hasCall()) {
            retryCache.putOutcome(record.getCall(), lastOutcome);
        }
    }

    /**
     * Returns the outcome of the last edit applied. Its {@code id} is the file id after {@code mkdirs} and {@code
     * create}, and the block id after {@code add_block}.
     */
    public CallOutcome getLastOutcome() {
        return lastOutcome;
    }

    /** Returns the tree, for reading only. It has no root until a server has been active. */
    public DirectoryTree getTree() {
        return tree;
    }

    /** Returns the inodes, for reading only. */
    public InodeTable getInodes() {
        return tree.getInodes();
    }

    public FileBlocks getFileBlocks() {
        return fileBlocks;
    }

    /** Returns whether the file system was created at feature version 1, whatever its version is now. */
    public boolean isFormattedAtVersion1() {
        return firstFeatureVersion < FeatureVersion.V2;
    }

    public boolean isOpenForWriting(int inode) {
        return leases.findLease(inode) != null;
    }

    public DirectorySnapshotState getSnapshots() {
        return snapshots;
    }

    /** Returns whether any snapshot has {@code inode}. */
    public boolean isInSnapshot(int inode) {
        return snapshots.getTrees().findNewestSnapshot(inode) != 0;
    }

    /** Returns whether the live tree or a snapshot has {@code inode}. An open file needs its recovery in either case. */
    public boolean isReachable(int inode) {
        return tree.isWithin(inode, DirectoryTree.ROOT) || isInSnapshot(inode);
    }

    /** Returns whether a {@code ReclaimEdit} would free anything. */
    public boolean needsReclaim() {
        return snapshots.getCatalog().getNextDeletedId() != 0
                || (tree.getNextDiscarded() != 0 && retention.canReclaim());
    }

    /** Returns the number of sources of all concats and multipart uploads whose records have begun to be applied. Thread-safe. */
    public long getJoinedFileCount() {
        return joinedFileCount.get();
    }

    public int getOpenFileCount() {
        return leases.getLeaseCount();
    }

    @Override
    public String getName() {
        return "namespace";
    }

    @Override
    public List<RowTable> getTables() {
        List<RowTable> tables = new ArrayList<>(tree.getTables());
        tables.addAll(retryCache.getTables());
        tables.addAll(partialOpens.getTables());
        tables.addAll(delegationTokens.getTables());
        tables.add(s3Registry.getTable());
        tables.addAll(snapshots.getTables());
        tables.addAll(changeFeed.getTables());
        tables.addAll(invocations.getTables());
        return tables;
    }

    @Override
    public ByteString saveSection() {
        return FieldCodec.readBytes(captureSectionSource().get());
    }

    @Override
    public Supplier<ByteSource> captureSectionSource() {
        NamespaceSection.Builder section = NamespaceSection.newBuilder()
                .setFirstFeatureVersion(firstFeatureVersion)
                .setFileIdOffset(getInodes().getFileIdOffset());
        List<Ownership> capturedOwnerships = new ArrayList<>(ownerships.getOwnerships());
        Supplier<Stream<SharedAcl>> capturedAcls = acls.captureAcls();
        Supplier<Stream<DirectoryQuota>> capturedQuotas = quotas.captureQuotas();
        section.addAllSchedules(schedules.getSchedules());
        section.addAllWatches(changeFeed.getWatches());
        section.addAllReservedBlockIds(fileBlocks.getReservedBlocks());
        Supplier<Stream<Lease>> capturedLeases = leases.captureLeases();
        return () -> ByteSource.concat(
                FieldCodec.encodeMessages(NamespaceSection.LEASES_FIELD_NUMBER, capturedLeases::get),
                ByteSource.wrap(section.build().toByteArray()),
                FieldCodec.encodeMessages(
                        NamespaceSection.OWNERSHIPS_FIELD_NUMBER,
                        () -> capturedOwnerships.stream()
                                .map(ownership -> StoredOwnership.newBuilder()
                                        .setOwner(ownership.owner())
                                        .setGroup(ownership.group())
                                        .build())),
                FieldCodec.encodeMessages(NamespaceSection.ACLS_FIELD_NUMBER, capturedAcls::get),
                FieldCodec.encodeMessages(NamespaceSection.QUOTAS_FIELD_NUMBER, capturedQuotas::get));
    }

    @Override
    public void loadSection(ByteString encodedSection) throws InvalidProtocolBufferException {
        NamespaceSection section = NamespaceSection.parseFrom(encodedSection);
        for (StoredOwnership stored : section.getOwnershipsList()) {
            ownerships.appendOwnership(new Ownership(stored.getOwner(), stored.getGroup()));
        }
        section.getLeasesList().forEach(leases::putLease);
        firstFeatureVersion = section.getFirstFeatureVersion();
        getInodes().setFileIdOffset(section.getFileIdOffset());
        acls.loadAcls(section.getAclsList());
        quotas.loadQuotas(section.getQuotasList());
        fileBlocks.restoreReservedBlocks(section.getReservedBlockIdsList());
        s3Registry.indexRows();
        snapshots.indexRows();
        section.getSchedulesList().forEach(schedules::putSchedule);
        changeFeed.loadWatches(section.getWatchesList());
    }

    public StampedLock getEditLock() {
        return editLock;
    }

    public OwnershipTable getOwnerships() {
        return ownerships;
    }

    public Ownership getOwnership(int inode) {
        return ownerships.getOwnership(getInodes().getOwnershipId(inode));
    }

    public AclTable getAcls() {
        return acls;
    }

    public QuotaTable getQuotas() {
        return quotas;
    }

    public LeaseTable getLeases() {
        return leases;
    }

    public PartialOpenTable getPartialOpens() {
        return partialOpens;
    }

    public StoredObjects getStoredObjects() {
        return storedObjects;
    }

    public ImplicitDirectories getImplicitDirectories() {
        return implicitDirectories;
    }

    public InvocationTable getInvocations() {
        return invocations;
    }

    public S3Registry getS3Registry() {
        return s3Registry;
    }

    public ScheduleTable getSchedules() {
        return schedules;
    }

    public ChangeFeed getChangeFeed() {
        return changeFeed;
    }

    public DelegationTokenTable getDelegationTokens() {
        return delegationTokens;
    }

    public RetryCache getRetryCache() {
        return retryCache;
    }

    public void setAccessChangeListener(AccessChangeListener listener) {
        treeEdits.setAccessChangeListener(listener);
    }

    private CallOutcome applyEdit(NamespaceEdit edit, long timeMillis) {
        int type = edit.getChangeCase().getNumber();
        long id = 0;
        long value = 0;
        int detail = 0;
        retention.prepareEdit(edit);
        switch (edit.getChangeCase()) {
            case FORMAT -> {
                undoLog.addAction(() -> firstFeatureVersion = 0);
                firstFeatureVersion = edit.getFormat().getFeatureVersion();
                treeEdits.format(edit.getFormat(), timeMillis);
                retryCache.setCapacity(edit.getFormat().getRetryCacheCapacity());
            }
            case MKDIRS ->
                id = getInodes().getFileId(treeEdits.createPath(edit.getMkdirs().getPath(), true, timeMillis));
            case CREATE -> {
                int file = fileEdits.create(edit.getCreate(), timeMillis);
                id = getInodes().getFileId(file);
                value = timeMillis;
                boolean inherited = getInodes().hasAcl(getInodes().getParent(file));
                detail = new CreatedFile(
                                getInodes().getOwnershipId(file),
                                inherited ? getInodes().getPermission(file) : CreatedFile.REQUESTED_MODE,
                                getInodes().hasAcl(file))
                        .encodeDetail();
            }
            case APPEND -> {
                fileEdits.append(edit.getAppend());
                id = getInodes().getFileId(edit.getAppend().getInode());
                if (edit.getAppend().hasFileLength()) {
                    value = edit.getAppend().getFileLength();
                    detail = AppendedFile.encodeDetail(
                            fileBlocks, edit.getAppend().getInode());
                }
            }
            case ADD_BLOCK -> id = fileEdits.addBlock(edit.getAddBlock());
            case ISSUE_GENERATION -> {
                id = fileBlocks.getLastBlock(edit.getIssueGeneration().getInode());
                value = fileEdits.issueGeneration(edit.getIssueGeneration());
            }
            case BEGIN_RECOVERY -> value = fileEdits.beginRecovery(edit.getBeginRecovery());
            case RESERVE_BLOCK -> id = fileEdits.reserveBlock(edit.getReserveBlock());
            case FENCE_CALL -> detail = edit.getFenceCall().getRetryCount();
            case CLOSE -> fileEdits.close(edit.getClose(), timeMillis);
            case ABANDON_BLOCK -> fileEdits.abandonBlock(edit.getAbandonBlock());
            case FSYNC -> fileEdits.fsync(edit.getFsync());
            case UPDATE_PIPELINE -> fileEdits.updatePipeline(edit.getUpdatePipeline());
            case FINISH_RECOVERY -> fileEdits.finishRecovery(edit.getFinishRecovery(), timeMillis);
            case RELEASE_BLOCK ->
                fileBlocks.releaseReservedBlock(edit.getReleaseBlock().getBlockId());
            case TRUNCATE -> fileEdits.truncate(edit.getTruncate(), timeMillis);
            case REPLACE_BLOCK -> fileEdits.replaceBlock(edit.getReplaceBlock());
            case CONCAT -> fileEdits.concat(edit.getConcat(), timeMillis);
            case SET_REPLICATION -> fileEdits.setReplication(edit.getSetReplication());
            case DELETE -> treeEdits.deleteInode(edit.getDelete().getInode(), timeMillis);
            case RENAME -> treeEdits.rename(edit.getRename(), timeMillis);
            case RELEASE_OWNERSHIPS ->
                edit.getReleaseOwnerships().getOwnershipIdsList().forEach(ownerships::releaseOwnership);
            case RECLAIM -> {
                snapshotEdits.reclaimSlice();
                treeEdits.reclaimSlice(0, edit.getReclaim().getInNameOrder());
            }
            case SNAPSHOT -> {
                snapshotEdits.apply(edit.getSnapshot());
                if (!getInodes().isSnapshotRoot(edit.getSnapshot().getRoot())) {
                    schedules.removeSchedule(
                            getInodes().getFileId(edit.getSnapshot().getRoot()));
                }
                value = edit.getSnapshot().getCreationMillis();
            }
            case SET_ATTRIBUTES -> treeEdits.setAttributes(edit.getSetAttributes());
            case SET_XATTRS ->
                getInodes()
                        .replaceXAttrs(
                                edit.getSetXattrs().getInode(),
                                edit.getSetXattrs().getAttributes());
            case UPDATE_XATTR -> {
                UpdateXAttrEdit update = edit.getUpdateXattr();
                getInodes().updateXAttr(update.getInode(), update.getAttribute(), update.getRemove());
            }
            case PARTIAL_OPEN -> partialOpens.apply(edit.getPartialOpen());
            case ISSUE_TOKEN -> {
                id = delegationTokens.issueToken(edit.getIssueToken(), timeMillis);
                value = delegationTokens.getIssueMillis((int) id);
            }
            case RENEW_TOKEN -> {
                delegationTokens.renewToken(edit.getRenewToken());
                value = edit.getRenewToken().getExpiryMillis();
            }
            case REMOVE_TOKENS -> edit.getRemoveTokens().getNumbersList().forEach(delegationTokens::removeToken);
            case START_UPLOAD -> objectEdits.startUpload(edit.getStartUpload(), timeMillis);
            case COMMIT_OBJECT -> {
                objectEdits.commitObject(edit.getCommitObject(), timeMillis);
                if (edit.getCommitObject().hasInvocation()) {
                    invocations.apply(edit.getCommitObject().getInvocation());
                }
                value = timeMillis;
            }
            case INVOCATION -> invocations.apply(edit.getInvocation());
            case COMPACT_OBJECT -> objectEdits.compactObject(edit.getCompactObject(), timeMillis);
            case POSTPONE_COMPACTION -> objectEdits.postponeCompaction(edit.getPostponeCompaction());
            case MARK_DIRECTORY -> objectEdits.markDirectory(edit.getMarkDirectory());
            case SET_SCHEDULE -> schedules.putSchedule(edit.getSetSchedule());
            case UPDATE_WATCHES -> changeFeed.updateWatches(edit.getUpdateWatches(), stamps.getIncarnation());
            case CHANGE_NOT_SET -> throw new IllegalArgumentException("unknown namespace edit " + edit);
        }
        return new CallOutcome(type, id, value, detail);
    }
}
