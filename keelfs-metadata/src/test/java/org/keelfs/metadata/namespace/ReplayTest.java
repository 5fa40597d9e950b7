package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.BlockId;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.AbandonBlock;
import org.keelfs.metadata.api.ClientRequest.AddBlock;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.Change;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.Fsync;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetContentSummary;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.ClientRequest.ReadAllChanges;
import org.keelfs.metadata.api.ClientRequest.RecoverLease;
import org.keelfs.metadata.api.ClientRequest.Rename;
import org.keelfs.metadata.api.ClientRequest.Rename2;
import org.keelfs.metadata.api.ClientRequest.SetOwner;
import org.keelfs.metadata.api.ClientRequest.SetQuota;
import org.keelfs.metadata.api.ClientRequest.SetReplication;
import org.keelfs.metadata.api.ClientRequest.SetTimes;
import org.keelfs.metadata.api.ClientRequest.SetXAttr;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ClientRequest.UpdateBlockForPipeline;
import org.keelfs.metadata.api.ClientRequest.UpdatePipeline;
import org.keelfs.metadata.api.ContentSummary;
import org.keelfs.metadata.api.DelegationToken;
import org.keelfs.metadata.api.ExtendedAttribute;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.proto.Credential;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.NamespaceSection;
import org.keelfs.metadata.namespace.proto.ReplaceBlockEdit;
import org.keelfs.metadata.namespace.proto.ReserveBlockEdit;
import org.keelfs.metadata.namespace.schedule.ScheduleRules;
import org.keelfs.metadata.namespace.tree.Usage;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.s3.proto.CommitObjectRequest;
import org.keelfs.metadata.s3.proto.DeleteObjectRequest;
import org.keelfs.metadata.s3.proto.ListUploadsRequest;
import org.keelfs.metadata.s3.proto.ObjectListing;
import org.keelfs.metadata.s3.proto.ObjectName;
import org.keelfs.metadata.s3.proto.StartUploadRequest;
import org.keelfs.metadata.s3.proto.UploadTarget;

/** Sends random calls, most of which conflict, and compares the states that the resulting log leads to (I3). */
class ReplayTest extends NamespaceFixture {
    private SplittableRandom random;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void liveReplayedAndCheckpointedStatesAreIdentical(long seed) throws IOException {
        random = new SplittableRandom(seed);
        featureVersion = new FeatureVersion();
        featureVersion.raiseTo(FeatureVersion.OLDEST_RUNNING);
        recordsUndo = true;
        for (int round = 0; round < 10; round++) {
            if (round == 3) {
                featureVersion.raiseTo(FeatureVersion.NEWEST);
                addBucket("/");
            }
            StateImage checkpointed = image.copyThroughCheckpoint();
            int checkpointedCount = records.size();
            Map<String, ByteString> contentsBeforeRound = image.getTrimmedContents();
            image.blocks().getUndoLog().discardThrough(checkpointedCount);
            if (round == 5) {
                user = SUPERUSER;
                call(new ReadAllChanges(OptionalLong.empty()));
            }
            for (int step = 0; step < 2000; step++) {
                runRandomStep();
            }
            records.subList(checkpointedCount, records.size()).forEach(checkpointed.namespace()::apply);
            assertThat(image.getContents())
                    .isEqualTo(checkpointed.getContents())
                    .isEqualTo(StateImage.replay(records).getContents());
            assertThat(image.blocks().getUndoLog().tryUndoRecords(checkpointedCount, records.size()))
                    .isTrue();
            assertThat(image.getTrimmedContents()).isEqualTo(contentsBeforeRound);
            failOver(checkpointed);
            recountSubtree("");
        }
        assertThat(records.stream()
                        .filter(EditRecord::hasNamespace)
                        .map(record -> record.getNamespace().getChangeCase())
                        .distinct())
                .as("kinds of edit, except one that needs more owners, and one of version 1")
                .doesNotContain(NamespaceEdit.ChangeCase.RELEASE_OWNERSHIPS, NamespaceEdit.ChangeCase.SET_XATTRS)
                .hasSize(NamespaceEdit.getDescriptor().getFields().size() - 2);
        call(new ClientRequest.ScheduleSnapshots("/", List.of()));
        listDirectory("/.snapshot")
                .forEach(entry ->
                        call(new ClientRequest.DeleteSnapshot("/", entry.name().toStringUtf8())));
        listDirectory("/").forEach(entry -> call(new Delete("/" + entry.name().toStringUtf8(), true)));
        call(new Delete("/" + StagingGuard.STAGING_NAME, true));
        simulation.runUntil(
                () -> image.blocks().getBlockCount() == 0 && !image.namespace().needsReclaim());
        assertThat(image.namespace().getSnapshots().getUsedBytes()).isZero();
        assertThat(image.namespace().getInodes().getInodeCount()).isEqualTo(1);
        assertThat(NamespaceSection.parseFrom(image.namespace().saveSection()))
                .returns(0, NamespaceSection::getAclsCount)
                .returns(0, NamespaceSection::getQuotasCount);
    }

    @Test
    void replayTakesTheRecordedIdsWhateverTheOrderOfTheFreeLists() {
        writeFile("/a/b/c", 3 * BLOCK_SIZE);
        call(new Delete("/a", true));
        long expectedBlockId = BlockId.of(3, 1);
        long expectedFileId = 1L << Integer.SIZE | 3;
        assertThat(startFile("/f").blockId()).isNotEqualTo(expectedBlockId);
        assertThat(getStatus("/f").fileId()).isNotEqualTo(expectedFileId);
        EditRecord.Builder addBlock = records.removeLast().toBuilder();
        EditRecord.Builder create = records.removeLast().toBuilder();
        create.getNamespaceBuilder().getCreateBuilder().getPathBuilder().setFileIds(0, expectedFileId);
        addBlock.getNamespaceBuilder().getAddBlockBuilder().setInode(3).setBlockId(expectedBlockId);
        records.addAll(List.of(create.build(), addBlock.build()));

        failOver();

        assertThat(getStatus("/f").fileId()).isEqualTo(expectedFileId);
        assertThat(image.namespace().getFileBlocks().getLastBlock(3)).isEqualTo(expectedBlockId);
        writeFile("/x/y/z", 3 * BLOCK_SIZE);
        assertThat(getBlocks("/x/y/z"))
                .extracting(block -> BlockId.getSlot(block.blockId()))
                .containsExactly(1, 2, 4);
        assertThat(getStatus("/x/y/z").fileId()).isEqualTo(5);
    }

    private void runSnapshotCalls() {
        call(new ClientRequest.AllowSnapshots("/"));
        call(new ClientRequest.ScheduleSnapshots("/", List.of(ScheduleRules.parseRule("1h:2h"))));
        String name = "s" + random.nextInt(4);
        submit(
                exists("/.snapshot/" + name)
                        ? new ClientRequest.DeleteSnapshot("/", name)
                        : new ClientRequest.CreateSnapshot("/", name));
    }

    private void runTokenCalls() {
        Credential kerberos =
                Credential.newBuilder().setMethod(Credential.Method.KERBEROS).build();
        if (submit(createContext().withCredential(kerberos), new ClientRequest.IssueToken(user))
                        .join()
                instanceof DelegationToken token) {
            call(createContext().withCredential(kerberos), new ClientRequest.RenewToken(token));
            if (random.nextInt(4) > 0) {
                call(new ClientRequest.CancelToken(token));
            }
        }
    }

    private void runRandomStep() {
        String path = drawPath();
        if (random.nextInt(20) == 0) {
            replaceClosedBlock(findLastBlock(path));
        }
        if (featureVersion.isAtLeast(FeatureVersion.NEWEST) && random.nextInt(20) == 0) {
            runObjectCalls();
        }
        if (random.nextInt(100) == 0) {
            runTokenCalls();
        }
        if (random.nextInt(30) == 0) {
            runSnapshotCalls();
        }
        if (featureVersion.isAtLeast(FeatureVersion.NEWEST) && random.nextInt(500) == 0) {
            runCompactionCalls(path);
        }
        BlockVersion last = findLastBlock(path);
        CallContext context = random.nextInt(10) == 0 ? createRetry(createContext()) : createContext();
        ClientRequest<?> change = drawChange(path, last);
        // The two calls of a pipeline's recovery are rarely drawn for the same block.
        if (submit(context, change).getNow(null) instanceof LocatedBlock issued
                && change instanceof UpdateBlockForPipeline(String _, BlockVersion block)
                && random.nextBoolean()) {
            submit(new UpdatePipeline(WRITER, block, withLength(issued.block(), block.length()), List.of("1", "4")));
        }
        if (random.nextInt(10) == 0) {
            // Each open of libhdfs3, which sends no retry count, is journaled.
            submit(new CallContext(user, 3, random.nextInt(4), 0, -1, "host-1"), new GetBlockLocations(path, 0, 1));
        }
        simulation.runFor(Duration.ofMillis(random.nextInt(100)));
        if (!cluster.recoveries.isEmpty() && random.nextBoolean()) {
            cluster.finishRecovery(1 + random.nextLong(BLOCK_SIZE));
        }
    }

    /** Uploads two objects in parts, compacts one, opens the other, and leaves either to the other calls at {@code path}. */
    private void runCompactionCalls(String path) {
        user = SUPERUSER;
        cluster.writableNodeCount = 3;
        // An object in a snapshot is not compacted.
        submit(new ClientRequest.ScheduleSnapshots("/", List.of()));
        CompactionSteps steps = new CompactionSteps(this, "/");
        steps.uploadParts("parts", List.of(100, 200, 300));
        simulation.runFor(Duration.ofMinutes(5));
        submit(steps.prepareCommit());
        steps.uploadParts("opened", List.of(100, 200));
        assertThat(getBlocks("/opened")).hasSize(2);
        submit(new Rename(random.nextBoolean() ? "/parts" : "/opened", path));
    }

    /** Publishes a staged file as an object or a part, and then completes or deletes something. */
    private void runObjectCalls() {
        ObjectName name = ObjectName.newBuilder()
                .setDirectory("/")
                .setKey(drawPath().substring(1))
                .build();
        ObjectName upload =
                name.toBuilder().setUploadId("%032x".formatted(records.size())).build();
        submit(new ClientRequest.StartUpload(
                StartUploadRequest.newBuilder().setName(upload).build()));
        CommitObjectRequest.Builder commit = CommitObjectRequest.newBuilder().setName(name);
        commit.getInvocationBuilder().setId("invocation").setAttempt(1 + records.size() / 100);
        if (records.size() % 4 == 0) {
            commit.getConditionBuilder().setIfAbsent(true);
        }
        if (simulation.awaitResult(submit(new ClientRequest.CheckUpload(commit.build()))) instanceof UploadTarget target
                && !target.getStagingDirectory().isEmpty()) {
            String temporaryPath = target.getStagingDirectory() + "/t" + records.size();
            if (simulation.awaitResult(submit(createRequest(temporaryPath, false))) instanceof FileStatus) {
                BlockVersion block =
                        simulation.awaitResult(submit(new AddBlock(temporaryPath, 0, WRITER, null, List.of())))
                                        instanceof LocatedBlock added
                                ? withLength(added.block(), BLOCK_SIZE / 2)
                                : null;
                submit(new Complete(temporaryPath, 0, WRITER, block));
                commit.addSourceFileIds(getStatus(temporaryPath).fileId());
                submit(new ClientRequest.CommitObject(commit.setName(
                                random.nextBoolean()
                                        ? name
                                        : upload.toBuilder().setPartNumber(1).build())
                        .build()));
            }
        }
        if (simulation.awaitResult(submit(new ClientRequest.ListUploads(
                        ListUploadsRequest.newBuilder().setName(upload).build())))
                instanceof ObjectListing parts) {
            commit.setName(upload).clearSourceFileIds();
            parts.getEntriesList().forEach(part -> commit.addSourceFileIds(part.getFileId()));
            submit(new ClientRequest.CommitObject(commit.build()));
        }
        ObjectName other = name.toBuilder()
                .setKey(drawPath().substring(1) + (random.nextBoolean() ? "/" : ""))
                .build();
        submit(
                random.nextBoolean()
                        ? new ClientRequest.CommitObject(
                                CommitObjectRequest.newBuilder().setName(other).build())
                        : new ClientRequest.DeleteObject(
                                DeleteObjectRequest.newBuilder().setName(other).build()));
    }

    /** Appends the records with which a Go append of feature version 3 gives a block a new id. */
    private void replaceClosedBlock(BlockVersion block) {
        FileBlocks blocks = image.namespace().getFileBlocks();
        if (block == null || blocks.isOpen(block.blockId())) {
            return;
        }
        long copyId = blocks.peekNextBlockId();
        service.appendServerEdit(NamespaceEdit.newBuilder()
                .setReserveBlock(ReserveBlockEdit.newBuilder()
                        .setInode(blocks.findOwner(block.blockId()))
                        .setBlockId(copyId)
                        .addAllMembers(List.of(0, 1))));
        if (random.nextInt(4) == 0) {
            // The migration has interrupted the copy.
            simulation.runUntil(() -> blocks.getReservedBlocks().isEmpty());
            return;
        }
        service.appendServerEdit(NamespaceEdit.newBuilder()
                .setReplaceBlock(ReplaceBlockEdit.newBuilder()
                        .setBlockId(block.blockId())
                        .setReservedBlockId(copyId)
                        .addAllMembers(List.of(0, 1))));
    }

    private Change<?> drawChange(String path, BlockVersion last) {
        BlockVersion block = Objects.requireNonNullElse(last, new BlockVersion(1, 1, 1));
        long issuedStamp = image.blocks().getLastIssuedStamp(block.blockId());
        return switch (random.nextInt(30)) {
            case 0, 1, 2 -> createRequest(path, random.nextInt(4) == 0);
            case 3, 4, 5, 6 -> new AddBlock(path, 0, WRITER, last, List.of());
            case 7, 8, 9 -> new Complete(path, 0, WRITER, last);
            case 10 -> new Append(path, WRITER, random.nextBoolean());
            case 11 -> new AbandonBlock(path, 0, WRITER, block);
            case 12 -> new Fsync(path, 0, WRITER, block.length());
            case 13 -> new UpdateBlockForPipeline(WRITER, block);
            case 14 ->
                new UpdatePipeline(
                        WRITER,
                        block,
                        new BlockVersion(block.blockId(), issuedStamp, block.length()),
                        List.of("1", "4"));
            case 15 -> new RecoverLease(path, "other");
            case 16 -> new Truncate(path, random.nextLong(BLOCK_SIZE), WRITER);
            case 17, 18 -> new Concat(path, List.of(drawPath()));
            case 19 -> new Mkdirs(path + "/d", 0755, true);
            case 20 -> new Rename(path, drawPath());
            case 21 -> new Rename2(path, drawPath(), true, false);
            case 22 -> new Delete(path, true);
            case 23 -> new SetOwner(path, "user" + random.nextInt(5), null);
            case 24 -> new SetReplication(path, 1 + random.nextInt(4));
            case 26 -> new SetQuota(path, random.nextLong(-1, 8), random.nextLong(-1, 50_000));
            case 27 ->
                new ChangeAcl(
                        path,
                        ChangeAcl.Operation.values()[random.nextInt(4)],
                        List.of(new AclEntry(random.nextBoolean(), AclEntry.Type.USER, "user" + random.nextInt(3), 5)));
            case 25 -> new SetTimes(path, random.nextLong(), random.nextLong());
            default -> {
                ByteString value = ByteString.copyFromUtf8("v".repeat(random.nextInt(100)));
                yield new SetXAttr(
                        path,
                        new ExtendedAttribute(ExtendedAttribute.Namespace.USER, "a" + random.nextInt(3), value),
                        true,
                        true);
            }
        };
    }

    private String drawPath() {
        return (random.nextInt(4) == 0 ? "/" + drawName() : "") + "/" + drawName();
    }

    private String drawName() {
        return "n".repeat(1 + 26 * random.nextInt(5));
    }

    /** Returns the last block as a writer would name it, with a new length if it is open. */
    private BlockVersion findLastBlock(String path) {
        LocatedBlocks located = call(new GetFileInfo(path, true, false))
                .map(FileStatus::locations)
                .orElse(null);
        if (located == null || located.lastBlock() == null) {
            return null;
        }
        BlockVersion block = located.lastBlock().block();
        return located.lastBlockComplete() ? block : withLength(block, random.nextLong(block.length(), BLOCK_SIZE + 1));
    }

    /** Checks each directory's summary against a count of its contents, and returns the count. */
    private Usage recountSubtree(String path) {
        Usage total = Usage.EMPTY_DIRECTORY;
        for (FileStatus entry : listDirectory(path + "/")) {
            String childPath = path + "/" + entry.name().toStringUtf8();
            total = total.plus(entry.directory() ? recountSubtree(childPath) : recountFile(childPath, entry));
        }
        String stagingRoot = path + "/" + StagingGuard.STAGING_NAME;
        if (exists(stagingRoot)) {
            total = total.plus(recountSubtree(stagingRoot));
        }
        ContentSummary summary = call(new GetContentSummary(path + "/"));
        assertThat(summary)
                .isEqualTo(new ContentSummary(
                        total.length(),
                        total.fileCount(),
                        total.directoryCount(),
                        total.replicatedBytes() + summary.retainedBytes(),
                        image.namespace().getQuotas().getQuota((int)
                                getStatus(path + "/").fileId()),
                        summary.retainedBytes()));
        return total;
    }

    private Usage recountFile(String path, FileStatus status) {
        LocatedBlocks located = call(new GetBlockLocations(path, 0, Long.MAX_VALUE));
        assertThat(located.blocks().stream()
                        .mapToLong(block -> block.block().length())
                        .sum())
                .isEqualTo(status.length());
        boolean hasOpenBlock = located.lastBlock() != null && !located.lastBlockComplete();
        long reservedLength = located.fileLength() + (hasOpenBlock ? BLOCK_SIZE : 0);
        return new Usage(status.length(), reservedLength * status.replication(), 1, 0);
    }
}
