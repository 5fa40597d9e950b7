package org.keelfs.metadata.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.AddBlock;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl;
import org.keelfs.metadata.api.ClientRequest.CheckUpload;
import org.keelfs.metadata.api.ClientRequest.CommitObject;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.DeleteObject;
import org.keelfs.metadata.api.ClientRequest.GetAclStatus;
import org.keelfs.metadata.api.ClientRequest.GetContentSummary;
import org.keelfs.metadata.api.ClientRequest.GetXAttrs;
import org.keelfs.metadata.api.ClientRequest.ListObjects;
import org.keelfs.metadata.api.ClientRequest.ListUploads;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.ClientRequest.OpenObject;
import org.keelfs.metadata.api.ClientRequest.Rename;
import org.keelfs.metadata.api.ClientRequest.SetPermission;
import org.keelfs.metadata.api.ClientRequest.SetQuota;
import org.keelfs.metadata.api.ClientRequest.SetTimes;
import org.keelfs.metadata.api.ClientRequest.SetXAttr;
import org.keelfs.metadata.api.ClientRequest.StageObject;
import org.keelfs.metadata.api.ClientRequest.StartUpload;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ContentSummary;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.ExtendedAttribute;
import org.keelfs.metadata.api.StagedObject;
import org.keelfs.metadata.namespace.object.ObjectPaths;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.s3.proto.CommitObjectRequest;
import org.keelfs.metadata.s3.proto.DeleteObjectRequest;
import org.keelfs.metadata.s3.proto.ListObjectsRequest;
import org.keelfs.metadata.s3.proto.ListUploadsRequest;
import org.keelfs.metadata.s3.proto.ObjectAttributes;
import org.keelfs.metadata.s3.proto.ObjectCondition;
import org.keelfs.metadata.s3.proto.ObjectListing;
import org.keelfs.metadata.s3.proto.ObjectName;
import org.keelfs.metadata.s3.proto.ObjectStatus;
import org.keelfs.metadata.s3.proto.OpenObjectRequest;
import org.keelfs.metadata.s3.proto.OpenSource;
import org.keelfs.metadata.s3.proto.StageObjectRequest;
import org.keelfs.metadata.s3.proto.StartUploadRequest;

class ObjectCallsTest extends NamespaceFixture {
    private static final String BUCKET = "/data";
    private static final String UPLOAD_ID = "0123456789abcdef0123456789abcdef";
    private static final ObjectCondition IF_ABSENT =
            ObjectCondition.newBuilder().setIfAbsent(true).build();

    private int temporaryFileCount;

    @BeforeEach
    void createBucket() {
        makeDirectory(BUCKET, 0777);
        addBucket(BUCKET);
        user = "alice";
    }

    @Test
    void commitsInOneRecordWithParentsAndAttributes() {
        CommitObjectRequest.Builder request = stageObject("a/b/c", 2500);
        int recordCount = records.size();
        call(new CommitObject(request.build()));

        assertThat(records).hasSize(recordCount + 1);
        failOver();
        assertThat(getStatus("/data/a/b/c").length()).isEqualTo(2500);
        assertThat(getStatus("/data/a/b/c").owner()).isEqualTo("alice");
        assertThat(openObject("a/b/c").getAttributes()).isEqualTo(request.getAttributes());
        assertThat(call(new GetXAttrs("/data/a/b/c", List.of()))).isEmpty();
        ContentSummary summary = call(new GetContentSummary(BUCKET));
        assertThat(List.of(summary.fileCount(), summary.length(), summary.spaceConsumed()))
                .containsExactly(1L, 2500L, 7500L);
    }

    @Test
    void storesASmallObjectWithTwoCallsAndRepeatsTheCommit() {
        CommitObject commit = stageOpenObject("key");
        CallContext context = createContext();
        long modificationTime = call(context, commit);
        failOver();

        assertThat(call(createRetry(context), commit)).isEqualTo(modificationTime);
        assertThat(getBlocks("/data/key")).extracting(BlockVersion::length).containsExactly(10L);
        assertThat(image.namespace().getOpenFileCount()).isZero();
        assertThat(call(new GetContentSummary(BUCKET)).spaceConsumed()).isEqualTo(30);
    }

    @Test
    void stagesNothingForARefusedUploadOrOutsideTheStagingDirectory() {
        assertRefused(ErrorKind.UPLOAD_NOT_FOUND, createStage(user, createCommit("key")));
        putObject("key", 1);

        assertRefused(ErrorKind.UPLOAD_NOT_FOUND, createStage("bob", createCommit("key")));
        assertRefused(
                ErrorKind.PRECONDITION_FAILED,
                createStage(user, createCommit("key").setCondition(IF_ABSENT)));
    }

    @Test
    void leavesTheRefusalOfAFirstBlockToItsWriter() {
        putObject("other", 1);
        user = SUPERUSER;
        call(new SetQuota(BUCKET, 100, BLOCK_SIZE));
        user = "alice";

        StagedObject staged = call(createStage(user, createCommit("key")));

        assertThat(staged.firstBlock()).isNull();
        assertRefused(
                ErrorKind.SPACE_QUOTA_EXCEEDED, new AddBlock("", staged.status().fileId(), WRITER, null, List.of()));
    }

    @Test
    void publishesAnOpenSourceOnlyWithItsReportedReplicas() {
        CommitObject commit = stageOpenObject("key");
        long blockId = commit.request().getOpenSource().getLastBlockId();
        cluster.nodesByBlock.put(blockId, new int[] {0});
        CallContext context = createContext();
        assertFails(ErrorKind.RETRIABLE, submit(context, commit));
        CompletableFuture<Object> retry = submit(createRetry(context), commit);
        assertThat(exists("/data/key")).isFalse();

        cluster.nodesByBlock.remove(blockId);
        service.onIncrementalReport(blockId);

        assertThat(simulation.awaitResult(retry)).isInstanceOf(Long.class);
        assertThat(openObject("key").getLength()).isEqualTo(10);
    }

    @Test
    void publishesNoOpenSourceOfAnotherWriterOrAfterItsDeletion() {
        CommitObjectRequest.Builder request = stageOpenObject("key").request().toBuilder();
        CommitObject commit = new CommitObject(request.build());
        request.getOpenSourceBuilder().setClientName("other");
        assertRefused(ErrorKind.LEASE_EXPIRED, new CommitObject(request.build()));

        call(new Delete(createStage(user, request).request().getPath(), false));

        assertRefused(ErrorKind.LEASE_EXPIRED, commit);
    }

    @Test
    void undoesACommitThatReplacesAnObject() {
        putObject("key", 2000);
        CommitObjectRequest request = stageObject("key", 10).build();
        ObjectStatus before = openObject("key");
        recordsUndo = true;
        call(new CommitObject(request));

        assertThat(image.blocks().getUndoLog().tryUndoRecords(records.size() - 1, records.size()))
                .isTrue();
        assertThat(openObject("key")).isEqualTo(before);
    }

    @Test
    void givesARetryItsFirstResultAfterAFailover() {
        CommitObject commit =
                new CommitObject(stageObject("key", 10).setCondition(IF_ABSENT).build());
        CallContext context = createContext();
        long modificationTime = call(context, commit);
        failOver();

        assertThat(call(createRetry(context), commit)).isEqualTo(modificationTime);
    }

    @Test
    void decidesConditionsAtTheCommit() {
        CommitObjectRequest first =
                stageObject("key", 10).setCondition(IF_ABSENT).build();
        CommitObjectRequest second =
                stageObject("key", 20).setCondition(IF_ABSENT).build();
        call(new CommitObject(first));
        assertRefused(ErrorKind.PRECONDITION_FAILED, new CommitObject(second));
        assertRefused(ErrorKind.PRECONDITION_FAILED, new CommitObject(withIfMatch(second, "other")));

        call(new CommitObject(withIfMatch(second, first.getAttributes().getEtag())));
        assertThat(openObject("key").getLength()).isEqualTo(20);
        assertRefused(
                ErrorKind.FILE_NOT_FOUND,
                new CommitObject(withIfMatch(stageObject("absent", 1).build(), "*")));
    }

    @Test
    void acceptsARepeatThroughAnotherGatewayOnlyWithTheSameBytes() {
        CommitObjectRequest.Builder first = stageObject("key", 10).setCondition(IF_ABSENT);
        first.getAttributesBuilder().setRequestId("invocation");
        call(new CommitObject(first.build()));

        CommitObjectRequest.Builder repeat = stageObject("key", 10).setCondition(IF_ABSENT);
        repeat.getAttributesBuilder().setRequestId("invocation");
        assertRefused(ErrorKind.PRECONDITION_FAILED, new CommitObject(repeat.build()));
        call(new CommitObject(repeat.setAttributes(first.getAttributes()).build()));
    }

    @Test
    void changesTheETagWheneverHdfsChangesTheBytes() {
        putObject("key", 2 * BLOCK_SIZE);
        List<String> tags = new ArrayList<>(List.of(getETag("key")));
        call(new Truncate("/data/key", BLOCK_SIZE, WRITER));
        tags.add(getETag("key"));
        writeFile("/data/tail", BLOCK_SIZE);
        call(new Concat("/data/key", List.of("/data/tail")));
        tags.add(getETag("key"));
        writeFile("/data/key", 2 * BLOCK_SIZE);
        tags.add(getETag("key"));
        assertThat(tags).doesNotHaveDuplicates();

        call(new SetTimes("/data/key", 5, 5));
        call(new Rename("/data/key", "/data/moved"));
        assertThat(getETag("moved")).isEqualTo(tags.getLast()).endsWith("-1");
    }

    @Test
    void joinsTheChosenPartsAndDeletesTheRest() {
        ObjectName upload = createName("big").toBuilder().setUploadId(UPLOAD_ID).build();
        call(new StartUpload(StartUploadRequest.newBuilder().setName(upload).build()));
        for (int partNumber : List.of(2, 1, 3)) {
            putPart(upload, partNumber, partNumber * 700L);
        }
        List<ObjectStatus> oldParts = listParts(upload);
        putPart(upload, 2, 100);
        assertRefused(ErrorKind.INVALID_PART, createCompletion(upload, oldParts));
        assertThat(listKeys("", "")).isEmpty();

        call(createCompletion(upload, listParts(upload).subList(0, 2)));
        assertThat(getBlocks("/data/big")).extracting(BlockVersion::length).containsExactly(700L, 100L);
        assertThat(call(new GetContentSummary(BUCKET)).spaceConsumed()).isEqualTo(3 * 800);
        assertRefused(ErrorKind.UPLOAD_NOT_FOUND, createCompletion(upload, oldParts));
    }

    @Test
    void keepsUploadsAndStagedFilesFromOtherUsers() {
        ObjectName upload = createName("big").toBuilder().setUploadId(UPLOAD_ID).build();
        call(new StartUpload(StartUploadRequest.newBuilder().setName(upload).build()));
        CommitObjectRequest staged = stageObject("key", 10).build();

        user = "bob";
        var _ = stageObject("own", 1);
        assertRefused(ErrorKind.INVALID_PART, new CommitObject(staged));
        assertRefused(
                ErrorKind.UPLOAD_NOT_FOUND,
                new DeleteObject(
                        DeleteObjectRequest.newBuilder().setName(upload).build()));
    }

    @Test
    void appliesPermissionsAndQuotas() {
        makeDirectory("/data/private", 0700);
        putObject("private/key", 10);
        putObject("shared", 10);
        user = SUPERUSER;
        call(new SetQuota("/data/private", SetQuota.UNCHANGED, 3 * 100));
        user = "alice";
        assertRefused(
                ErrorKind.SPACE_QUOTA_EXCEEDED,
                new CommitObject(stageObject("private/other", 91).build()));
        putObject("private/key", 100);

        user = "bob";
        assertRefused(ErrorKind.ACCESS_DENIED, createOpen("private/key"));
        assertRefused(ErrorKind.ACCESS_DENIED, createDelete("private/key"));
        assertRefused(
                ErrorKind.ACCESS_DENIED, new CheckUpload(createCommit("shared").build()));
        assertRefused(ErrorKind.ACCESS_DENIED, createListing("", "", ""));
        assertThat(listKeys("", "/")).containsExactly("private/", "shared");
    }

    @Test
    void chargesAReplacedFileToTheQuotasThatCountItsSnapshot() {
        user = SUPERUSER;
        List<String> keys = List.of("root/key", "root/inner/key");
        keys.forEach(key -> putObject(key, 100));
        writeFile("/data/moved", 100);
        call(new SetQuota("/data/root", SetQuota.UNCHANGED, 3 * 300));
        call(new SetQuota("/data/root/inner", SetQuota.UNCHANGED, 3 * 100));
        call(new ClientRequest.AllowSnapshots("/data/root"));
        call(new ClientRequest.CreateSnapshot("/data/root", "first"));

        // Retained bytes count towards no quota below the snapshot's root.
        putObject("root/inner/key", 100);
        simulation.runFor(Duration.ofMinutes(1));
        // No snapshot has the new file, so its replacement frees its bytes.
        putObject("root/inner/key", 100);

        assertRefused(
                ErrorKind.SPACE_QUOTA_EXCEEDED,
                new CommitObject(stageObject("root/key", 100).build()));
        assertRefused(
                ErrorKind.SPACE_QUOTA_EXCEEDED,
                new ClientRequest.Rename2("/data/moved", "/data/root/key", true, false));
    }

    @Test
    void keepsTheOwnerModeAndAclOfAReplacedFile() {
        putObject("key", 10);
        call(new SetPermission("/data/key", 0600));
        call(new ChangeAcl(
                "/data/key",
                ChangeAcl.Operation.MODIFY_ENTRIES,
                List.of(new AclEntry(false, AclEntry.Type.USER, "carol", 6))));
        var expectedAcl = call(new GetAclStatus("/data/key"));
        user = "carol";
        CommitObject commit = new CommitObject(stageObject("key", 20).build());
        recordsUndo = true;
        call(commit);
        assertThat(call(new GetAclStatus("/data/key"))).isEqualTo(expectedAcl);
        assertThat(openObject("key").getLength()).isEqualTo(20);
        user = "bob";
        assertRefused(ErrorKind.ACCESS_DENIED, createOpen("key"));

        assertThat(image.blocks().getUndoLog().tryUndoRecords(records.size() - 1, records.size()))
                .isTrue();
        assertThat(call(new GetAclStatus("/data/key"))).isEqualTo(expectedAcl);
    }

    @Test
    void commitsACopyOntoItselfOnlyIfNoWriteWouldBeLost() {
        putObject("key", 10);
        CommitObject staleCopy = stageCopyOntoItself("key");
        putObject("key", 20);
        assertRefused(ErrorKind.ALREADY_BEING_CREATED, staleCopy);
        call(stageCopyOntoItself("key"));
        call(createDelete("key"));
        assertRefused(ErrorKind.ALREADY_BEING_CREATED, staleCopy);

        writeFile("/data/open", 10);
        call(new Append("/data/open", WRITER, true));
        assertRefused(ErrorKind.ALREADY_BEING_CREATED, stageCopyOntoItself("open"));
    }

    @Test
    void matchesNoETagOfAnOpenFileAndDeletesNoSuchFile() {
        writeFile("/data/open", 10);
        call(new Append("/data/open", WRITER, true));

        assertRefused(
                ErrorKind.PRECONDITION_FAILED,
                new CommitObject(withIfMatch(stageObject("open", 1).build(), getETag("open"))));
        assertRefused(ErrorKind.ALREADY_BEING_CREATED, createDelete("open"));
    }

    @Test
    void givesTheFilesOfAnInnerBucketNoKeysInTheOuterOne() {
        List.of("a/inner/b/key", "a/inner2/key").forEach(key -> putObject(key, 1));
        addBucket("inner", "/data/a/inner");

        assertRefused(ErrorKind.ACCESS_DENIED, createListing("", "", ""));
        assertThat(listKeys("a/inner2", "")).containsExactly("a/inner2/key");
        assertThat(listKeys("a/", "/")).containsExactly("a/inner/", "a/inner2/");
        for (String key : List.of("a/inner/", "a/inner/b/key", "a/inner/absent")) {
            assertRefused(ErrorKind.ACCESS_DENIED, createListing(key, "", ""));
            assertRefused(ErrorKind.ACCESS_DENIED, createOpen(key));
            assertRefused(
                    ErrorKind.ACCESS_DENIED, new CheckUpload(createCommit(key).build()));
            assertRefused(ErrorKind.ACCESS_DENIED, createDelete(key));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/b/key", "a/b/"})
    void givesNewDirectoriesTheStickyBitAndTheAclOfTheirAncestor(String key) {
        makeDirectory("/data/project", 01750);
        changeAcl("/data/project", ChangeAcl.Operation.MODIFY_ENTRIES, false, "eve");
        var expectedAcl = call(new GetAclStatus("/data/project"));

        call(new CommitObject(
                (key.endsWith("/") ? createCommit("project/" + key) : stageObject("project/" + key, 1)).build()));
        failOver();

        assertThat(call(new GetAclStatus("/data/project/a"))).isEqualTo(expectedAcl);
        assertThat(call(new GetAclStatus("/data/project/a/b"))).isEqualTo(expectedAcl);
        call(createDelete("project/" + key));
        assertThat(listKeys("", "")).containsExactly("project/");
    }

    @Test
    void grantsNoMaskToTheGroupOfANewDirectoryBeforeFinalization() {
        featureVersion = new FeatureVersion();
        featureVersion.raiseTo(FeatureVersion.V4);
        makeDirectory("/data/project", 0750);
        changeAcl("/data/project", ChangeAcl.Operation.MODIFY_ENTRIES, false, "eve");

        putObject("project/a/key", 1);
        putObject("plain/key", 1);

        assertThat(getStatus("/data/project/a").permission()).isEqualTo(0750);
        assertThat(listKeys("plain", "")).containsExactly("plain/key");
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureVersion.V4, FeatureVersion.V5})
    void keepsADirectoryWhoseChangedAclHasTheIdOfItsFirstOne(int version) {
        featureVersion = new FeatureVersion();
        featureVersion.raiseTo(version);
        makeDirectory("/data/lab", 0770);
        changeAcl("/data/lab", ChangeAcl.Operation.MODIFY_ENTRIES, true, "eve");
        putObject("lab/study/key", 1);
        call(new SetPermission("/data/lab/study/key", 0600));
        changeAcl("/data/lab/study", ChangeAcl.Operation.REMOVE_ENTRIES, false, "eve");
        changeAcl("/data/lab/study", ChangeAcl.Operation.REMOVE_ENTRIES, true, "eve");

        call(createDelete("lab/study/key"));

        assertThat(exists("/data/lab/study")).isTrue();
    }

    @Test
    void keepsAPrivateDirectoryOfAnUploadAfterItsParentIsOpenedOrItIsMoved() {
        makeDirectory("/data/lab", 0700);
        putObject("lab/first/key", 1);
        putObject("lab/second/key", 1);
        call(new Rename("/data/lab/second", "/data/second"));
        call(new SetPermission("/data/lab", 0755));

        call(createDelete("lab/first/key"));
        call(createDelete("second/key"));

        assertThat(listKeys("", "")).contains("lab/first/", "second/");
    }

    @Test
    void changesNothingForTheRepeatOfAConditionalUpload() {
        CommitObjectRequest.Builder first = stageObject("key", 10).setCondition(IF_ABSENT);
        first.getAttributesBuilder().setRequestId("invocation");
        call(new CommitObject(first.build()));
        long fileId = getStatus("/data/key").fileId();
        call(new Append("/data/key", WRITER, true));

        call(new CommitObject(stageObject("key", 10)
                .setCondition(IF_ABSENT)
                .setAttributes(first.getAttributes())
                .build()));

        assertThat(getStatus("/data/key").fileId()).isEqualTo(fileId);
        assertThat(call(new GetContentSummary(BUCKET)).fileCount()).isEqualTo(1);
    }

    @Test
    void agesAnUploadOnceInABucketAtTheRoot() {
        user = SUPERUSER;
        addBucket("root", "/");
        ObjectName upload = ObjectName.newBuilder()
                .setDirectory("/")
                .setKey("key")
                .setUploadId(UPLOAD_ID)
                .build();
        call(new StartUpload(StartUploadRequest.newBuilder().setName(upload).build()));

        simulation.runFor(Duration.ofDays(6));

        assertThat(listParts(upload)).isEmpty();
    }

    @Test
    void marksTheOwnershipOfAReplacedFileForTheCollector() {
        putObject("key", 1);
        call(new SetPermission("/data/key", 0666));
        user = "bob";
        CommitObject commit = new CommitObject(stageObject("key", 1).build());
        OwnershipTable ownerships = image.namespace().getOwnerships();
        ownerships.clearMarks();

        call(commit);

        InodeTable inodes = image.namespace().getInodes();
        assertThat(ownerships.findUnmarkedIds(100))
                .doesNotContain(inodes.getOwnershipId(
                        inodes.findInode(getStatus("/data/key").fileId())));
    }

    @Test
    void refusesADelayedDeleteOfAnEarlierVersion() {
        putObject("key", 10);
        DeleteObject delayedDelete = createDeleteByFileId("key");
        call(createDeleteByFileId("key"));
        putObject("key", 10);
        assertRefused(ErrorKind.ALREADY_BEING_CREATED, delayedDelete);

        call(new SetPermission("/data/key", 0600));
        user = "bob";
        call(createDeleteByFileId("key"));
        assertThat(listKeys("", "")).isEmpty();
    }

    @Test
    void listsTheDigestOfAFileOnlyForItsReaders() {
        putObject("key", 10);
        call(new SetPermission("/data/key", 0600));
        String digest = getETag("key");
        ListObjects listing = createListing("", "", "");
        assertThat(call(listing).getEntries(0).getAttributes().getEtag()).isEqualTo(digest);

        user = "bob";
        assertThat(call(listing).getEntries(0).getAttributes().getEtag())
                .isNotEqualTo(digest)
                .endsWith("-1");
    }

    @Test
    void refusesKeysThatNoPathRepresents() {
        putObject("file", 1);
        putObject("directory/file", 1);
        for (String key : List.of("", "/a", "a//b", "a/./b", "../a", "a:b", ".s3-uploads/a")) {
            assertRefused(
                    ErrorKind.INVALID_PATH, new CheckUpload(createCommit(key).build()));
            assertRefused(ErrorKind.FILE_NOT_FOUND, createOpen(key));
        }
        assertRefused(
                ErrorKind.NAME_TOO_LONG,
                new CheckUpload(createCommit("x".repeat(256)).build()));
        assertRefused(
                ErrorKind.PARENT_NOT_DIRECTORY,
                new CheckUpload(createCommit("file/a").build()));
        assertRefused(
                ErrorKind.FILE_ALREADY_EXISTS,
                new CheckUpload(createCommit("directory").build()));
        call(createDelete("directory//file"));
        call(createDelete("directory"));
        assertThat(listKeys("", "")).containsExactly("directory/file", "file");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void deletesATreeOfHdfsWithItsListedKeysInAnyOrder(int seed) {
        makeDirectory("/data/tree", 0755);
        makeDirectory("/data/tree/private", 0700);
        List.of("tree/private/key", "tree/plain/deep/key", "tree/quota/key", "tree/tagged/key")
                .forEach(key -> writeFile("/data/" + key, 1));
        makeDirectory("/data/tree/plain/empty", 0755);
        call(new SetXAttr(
                "/data/tree/tagged",
                new ExtendedAttribute(ExtendedAttribute.Namespace.USER, "a", ByteString.EMPTY),
                true,
                false));
        user = SUPERUSER;
        call(new SetQuota("/data/tree/quota", 100, SetQuota.UNCHANGED));
        user = "alice";
        List<String> keys = listKeys("tree/", "");
        assertThat(keys)
                .contains("tree/private/", "tree/quota/", "tree/tagged/")
                .doesNotContain("tree/plain/", "tree/plain/deep/");

        if (seed > 0) {
            Collections.shuffle(keys, new Random(seed));
        }
        while (!keys.isEmpty()) {
            call(createDeleteByFileId(keys.removeFirst()));
            assertThat(listKeys("", "")).containsExactlyInAnyOrderElementsOf(keys);
        }

        assertThat(exists("/data/tree")).isFalse();
    }

    @Test
    void listsADirectoryAgainAfterAChangeOfItsQuota() {
        putObject("directory/key", 1);
        user = SUPERUSER;
        call(new SetQuota("/data/directory", 100, SetQuota.UNCHANGED));

        call(createDelete("directory/key"));

        assertThat(listKeys("", "")).containsExactly("directory/");
    }

    @Test
    void removesOnlyImplicitDirectoriesWithTheirLastKey() {
        makeDirectory("/data/made", 0755);
        call(new CommitObject(createCommit("marked/").build()));
        List<String> keys = List.of("a/b/key", "changed/b/key", "made/b/key", "marked/b/key");
        keys.forEach(key -> putObject(key, 1));
        call(new SetPermission("/data/changed", 0700));

        keys.forEach(key -> call(createDelete(key)));
        assertThat(listKeys("", "")).containsExactly("changed/", "made/", "marked/");
    }

    @Test
    void expiresAbandonedUploadsAndTemporaryFiles() {
        ObjectName upload = createName("big").toBuilder().setUploadId(UPLOAD_ID).build();
        call(new StartUpload(StartUploadRequest.newBuilder().setName(upload).build()));
        putPart(upload, 1, 10);
        var _ = stageObject("key", 100);

        simulation.runFor(Duration.ofHours(2));
        assertThat(call(new GetContentSummary(BUCKET)).length()).isEqualTo(10);
        simulation.runFor(Duration.ofDays(7).plusHours(2));
        assertThat(call(new GetContentSummary(BUCKET)).length()).isZero();
        simulation.runFor(Duration.ofHours(3));
        assertThat(exists("/data/.s3-uploads")).isFalse();
    }

    @Test
    void expiresNoUploadBecauseOfAClockJump() {
        ObjectName upload = startUpload();
        putPart(upload, 1, 10);
        CommitObject commit = new CommitObject(stageObject("key", 100).build());

        simulation.getNode("metadata-0").jumpWallClock(Duration.ofDays(8));
        simulation.runFor(Duration.ofMinutes(30));
        failOver();
        simulation.runFor(Duration.ofMinutes(15));

        call(commit);
        call(createCompletion(upload, listParts(upload)));
    }

    @Test
    void agesAnUploadFromItsLastPartAcrossFailoversButNotInSafeMode() {
        ObjectName upload = startUpload();
        simulation.runFor(Duration.ofDays(2));
        putPart(upload, 1, 10);
        cluster.safeMode = true;
        simulation.runFor(Duration.ofDays(2));
        cluster.safeMode = false;
        for (int day = 0; day < 6; day++) {
            simulation.runFor(Duration.ofDays(1));
            failOver();
        }
        assertThat(listParts(upload)).hasSize(1);

        simulation.runFor(Duration.ofHours(27));
        assertThat(call(new GetContentSummary(BUCKET)).length()).isZero();
    }

    @Test
    void letsNoHdfsCallCreateOrChangeAStagingDirectory() {
        makeDirectory("/data/other", 0777);
        assertRefused(ErrorKind.INVALID_ARGUMENT, new Rename("/data/other", "/data/.s3-uploads"));
        assertRefused(ErrorKind.INVALID_ARGUMENT, new Mkdirs("/data/other/.s3-uploads/a", 0777, true));
        ObjectName upload = startUpload();
        putPart(upload, 1, 10);
        String staging = ObjectPaths.getStagingPath(user, BUCKET);
        String part = staging + "/" + UPLOAD_ID + "/00001";

        for (String caller : List.of("alice", SUPERUSER)) {
            user = caller;
            List.<ClientRequest<?>>of(
                            new Mkdirs(staging + "/directory", 0755, true),
                            createRequest(staging + "/directory/file", false),
                            createRequest(part, true),
                            new Rename("/data/other", staging + "/other"),
                            new Rename("/data/.s3-uploads", "/data/moved"),
                            new SetPermission(staging, 0777),
                            new SetTimes("/.reserved/.inodes/" + getStatus(part).fileId(), 1, 1),
                            new ClientRequest.SetReplication(part, 2),
                            new Append(part, WRITER, true),
                            new Truncate(part, 1, WRITER))
                    .forEach(request -> assertRefused(ErrorKind.ACCESS_DENIED, request));
        }
        user = "alice";
        call(createCompletion(upload, listParts(upload)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 4, 7})
    void hidesTheStagingDirectoryFromRecursiveCommands(int fileCount) {
        user = SUPERUSER;
        List<String> names = new ArrayList<>();
        for (int index = 0; index < fileCount; index++) {
            // These sort before and after the staging directory.
            names.add((index % 2 == 0 ? "-" : "a") + index);
            writeFile("/data/" + names.getLast(), 0);
        }
        call(new ClientRequest.AllowSnapshots(BUCKET));
        call(new ClientRequest.CreateSnapshot(BUCKET, "first"));
        putPart(startUpload(), 1, 10);
        call(new ClientRequest.CreateSnapshot(BUCKET, "second"));

        for (String path : List.of(BUCKET, "/data/.snapshot/second")) {
            assertThat(listDirectory(path))
                    .extracting(entry -> entry.name().toStringUtf8())
                    .containsExactlyInAnyOrderElementsOf(names);
        }
        assertThat(call(new ClientRequest.CompareSnapshots(BUCKET, "first", "second", false, ""))
                        .differences())
                .isEmpty();
    }

    @Test
    void completesPartsFromGatewaysWithDifferentReplications() {
        ObjectName upload = startUpload();
        putPart(upload, 1, 10);
        String path = ObjectPaths.getStagingPath(user, BUCKET) + "/second";
        call(new ClientRequest.Create(path, 0600, WRITER, true, false, false, 2, BLOCK_SIZE));
        call(new ClientRequest.Complete(path, 0, WRITER, withLength(addBlock(path, null), 10)));
        call(new CommitObject(CommitObjectRequest.newBuilder()
                .setName(upload.toBuilder().setPartNumber(2))
                .addSourceFileIds(getStatus(path).fileId())
                .build()));

        call(createCompletion(upload, listParts(upload)));

        assertThat(call(new GetContentSummary(BUCKET)).spaceConsumed()).isEqualTo(3 * 20);
    }

    @Test
    void listsInTheOrderOfUnsignedBytesWithAnyPrefixAndDelimiter() {
        Random random = new Random(1);
        List<String> alphabet = List.of("a", "b", "-", "0", "é", "\u007f", "語");
        Set<String> keys = new TreeSet<>(Comparator.comparing(key -> key.getBytes(UTF_8), Arrays::compareUnsigned));
        while (keys.size() < 2250) {
            String name = random.ints(random.nextInt(1, 6), 0, alphabet.size())
                    .mapToObj(alphabet::get)
                    .collect(Collectors.joining());
            if (!exists("/data/" + name)) {
                String key = name + List.of("", "", "/x", "/a-/y").get(random.nextInt(4));
                writeFile("/data/" + key, 0);
                keys.add(key);
                // A directory is a key if its parent has another owner.
                keys.add(key.contains("/") ? name + "/" : key);
            }
        }
        for (String prefix : List.of("", "a", "a/", "é", "b-", "absent/", "a//")) {
            for (String delimiter : List.of("", "/", "-", "aé")) {
                List<String> expected = keys.stream()
                        .filter(key -> key.startsWith(prefix))
                        .map(key -> {
                            int index = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, prefix.length());
                            return index < 0 ? key : key.substring(0, index + delimiter.length());
                        })
                        .distinct()
                        .toList();
                assertThat(listKeys(prefix, delimiter))
                        .as("%s %s", prefix, delimiter)
                        .isEqualTo(expected);
            }
        }
    }

    private static ObjectName createName(String key) {
        return ObjectName.newBuilder().setDirectory(BUCKET).setKey(key).build();
    }

    private static CommitObjectRequest.Builder createCommit(String key) {
        return CommitObjectRequest.newBuilder().setName(createName(key));
    }

    private static CommitObjectRequest withIfMatch(CommitObjectRequest request, String tag) {
        return request.toBuilder()
                .setCondition(ObjectCondition.newBuilder().setIfMatch(tag))
                .build();
    }

    @Test
    void listsDeepKeysWithoutCheckingEveryPrefixOfEveryDirectory() {
        for (int index = 0; index < 4; index++) {
            call(new Mkdirs(BUCKET + "/" + index + "/a".repeat(990), 0755, true));
        }
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        assertThat(call(createListing("", "", "")).getEntriesList()).isNotEmpty();

        // The prefixes would take over 1 GB.
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(100 << 20);
    }

    @Test
    void listsATimeBeyondTheYear9999AsThatYear() {
        var _ = writeFile(BUCKET + "/late", 1);
        call(new SetTimes(BUCKET + "/late", 1_700_000_000_000_000L, -1));

        assertThat(call(createListing("late", "", "")).getEntries(0).getModificationTime())
                .isEqualTo(Instant.parse("9999-12-31T00:00:00Z").toEpochMilli());
    }

    @Test
    void listsABoundedNumberOfBlocksForADownload() {
        maxBlockCount = 200;
        failOver();
        var _ = writeFile(BUCKET + "/blocks", 200 * BLOCK_SIZE);
        OpenObjectRequest.Builder request =
                OpenObjectRequest.newBuilder().setName(createName("blocks")).setLength(Long.MAX_VALUE);

        assertThat(call(new OpenObject(request.setOffset(BLOCK_SIZE + 1).build()))
                        .blocks()
                        .blocks())
                .hasSize(128)
                .first()
                .returns(BLOCK_SIZE, block -> block.offset());
        assertThat(call(new OpenObject(request.setOffset(129 * BLOCK_SIZE).build()))
                        .blocks()
                        .blocks())
                .hasSize(71);
    }

    private static OpenObject createOpen(String key) {
        return new OpenObject(
                OpenObjectRequest.newBuilder().setName(createName(key)).build());
    }

    private static DeleteObject createDelete(String key) {
        return new DeleteObject(
                DeleteObjectRequest.newBuilder().setName(createName(key)).build());
    }

    private static ListObjects createListing(String prefix, String delimiter, String startAfter) {
        return new ListObjects(ListObjectsRequest.newBuilder()
                .setDirectory(BUCKET)
                .setPrefix(prefix)
                .setDelimiter(delimiter)
                .setStartAfter(startAfter)
                .setMaxCount(37)
                .build());
    }

    private static CommitObject createCompletion(ObjectName upload, List<ObjectStatus> parts) {
        return new CommitObject(CommitObjectRequest.newBuilder()
                .setName(upload)
                .addAllSourceFileIds(parts.stream().map(ObjectStatus::getFileId).toList())
                .build());
    }

    private ObjectName startUpload() {
        ObjectName upload = createName("big").toBuilder().setUploadId(UPLOAD_ID).build();
        call(new StartUpload(StartUploadRequest.newBuilder().setName(upload).build()));
        return upload;
    }

    private void changeAcl(String path, ChangeAcl.Operation operation, boolean defaultScope, String userName) {
        call(new ChangeAcl(path, operation, List.of(new AclEntry(defaultScope, AclEntry.Type.USER, userName, 7))));
    }

    private CommitObjectRequest.Builder stageObject(String key, long length) {
        call(new StartUpload(
                StartUploadRequest.newBuilder().setName(createName(key)).build()));
        String path =
                call(new CheckUpload(createCommit(key).build())).getStagingDirectory() + "/t" + ++temporaryFileCount;
        writeFile(path, length);
        return createCommit(key)
                .addSourceFileIds(getStatus(path).fileId())
                .setAttributes(ObjectAttributes.newBuilder().setEtag("tag" + temporaryFileCount));
    }

    static StageObject createStage(String userName, CommitObjectRequest.Builder commit) {
        return new StageObject(StageObjectRequest.newBuilder()
                .setCommit(commit)
                .setPath(ObjectPaths.getStagingPath(userName, commit.getName().getDirectory()) + "/staged")
                .setClientName(WRITER)
                .setReplication(3)
                .setBlockSize(BLOCK_SIZE)
                .build());
    }

    /** Returns the commit of a staged file of 10 bytes, which is still open. */
    private CommitObject stageOpenObject(String key) {
        call(new StartUpload(
                StartUploadRequest.newBuilder().setName(createName(key)).build()));
        StagedObject staged = call(createStage(user, createCommit(key)));
        BlockVersion block = staged.firstBlock().block();
        return new CommitObject(createCommit(key)
                .addSourceFileIds(staged.status().fileId())
                .setOpenSource(OpenSource.newBuilder()
                        .setClientName(WRITER)
                        .setLastBlockId(block.blockId())
                        .setLastBlockGeneration(block.generation())
                        .setLastBlockLength(10))
                .build());
    }

    private DeleteObject createDeleteByFileId(String key) {
        ObjectStatus status = call(new OpenObject(
                        createOpen(key).request().toBuilder().setIdOnly(true).build()))
                .status();
        assertThat(status.hasAttributes()).isFalse();
        return new DeleteObject(createDelete(key).request().toBuilder()
                .setFileId(status.getFileId())
                .build());
    }

    private CommitObject stageCopyOntoItself(String key) {
        return new CommitObject(stageObject(key, openObject(key).getLength())
                .setCopiedEtag(getETag(key))
                .build());
    }

    private void putObject(String key, long length) {
        call(new CommitObject(stageObject(key, length).build()));
    }

    private void putPart(ObjectName upload, int partNumber, long length) {
        call(new CommitObject(stageObject(upload.getKey(), length)
                .setName(upload.toBuilder().setPartNumber(partNumber))
                .build()));
    }

    private List<ObjectStatus> listParts(ObjectName upload) {
        return call(new ListUploads(
                        ListUploadsRequest.newBuilder().setName(upload).build()))
                .getEntriesList();
    }

    private ObjectStatus openObject(String key) {
        return call(createOpen(key)).status();
    }

    private String getETag(String key) {
        return openObject(key).getAttributes().getEtag();
    }

    private List<String> listKeys(String prefix, String delimiter) {
        List<String> keys = new ArrayList<>();
        ObjectListing page;
        do {
            page = call(createListing(prefix, delimiter, keys.isEmpty() ? "" : keys.getLast()));
            page.getEntriesList().forEach(entry -> keys.add(entry.getName()));
        } while (page.getTruncated());
        return keys;
    }
}
