package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientRequest.AllowSnapshots;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.CreateSnapshot;
import org.keelfs.metadata.api.ClientRequest.DeleteSnapshot;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.OpenObject;
import org.keelfs.metadata.api.ClientRequest.RecoverLease;
import org.keelfs.metadata.api.ClientRequest.Rename2;
import org.keelfs.metadata.api.ClientRequest.RenameSnapshot;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ClientRequest.UpdateBlockForPipeline;
import org.keelfs.metadata.api.ClientRequest.UpdatePipeline;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.recovery.RecoveryOutcome;
import org.keelfs.metadata.s3.proto.ObjectAttributes;
import org.keelfs.metadata.s3.proto.ObjectHeader;
import org.keelfs.metadata.s3.proto.ObjectName;
import org.keelfs.metadata.s3.proto.OpenObjectRequest;
import org.keelfs.sim.junit.ExpectedToFail;

/** Different contents never share an identity, and unchanged contents keep theirs. A character stands for {@link #UNIT_BYTES} bytes. */
class ContentIdentityTest extends NamespaceFixture {
    private static final int SEED_COUNT = Integer.getInteger("keelfs.model.seeds", 40);
    private static final int STEP_COUNT = 250;
    private static final int UNIT_BYTES = 256;
    private static final int MAX_CONCAT_BLOCK_COUNT = 30;

    /** The simulation keeps every deposed server's tables on the heap. */
    private static final int TABLE_BYTES = 256 << 10;

    private static final List<String> NAMES = List.of("a", "b", "c", "d");
    private static final List<String> SNAPSHOT_NAMES = List.of("x", "y", "z");

    /**
     * One version of a file.
     *
     * @param uploaded whether an S3 upload has written exactly this version
     * @param entityTags what the gateways have returned for it, by protocol
     */
    private record Version(String contents, boolean uploaded, Map<String, Object> entityTags) {
        Version(String contents) {
            this(contents, false, new HashMap<>());
        }
    }

    /** What a Java stream compares when it opens its path again. It may lack every later block. */
    private record StreamKey(String path, long firstBlockId, long truncateMarker, int historyId) {}

    private record Backup(StateImage image, Map<String, Version> versionsByPath) {}

    private final CompactionSteps steps = new CompactionSteps(this, "/data");
    private final Map<Object, String> contentsByTag = new HashMap<>();
    private final Map<StreamKey, String> contentsByStream = new HashMap<>();
    private final Map<String, Version> versionsByPath = new TreeMap<>();
    private Random random = new Random(0);
    private Backup backup;
    private int incarnation;
    private char nextUnit = 'A';

    ContentIdentityTest() {
        maxBlockCount = 1000;
    }

    static LongStream streamSeeds() {
        return LongStream.range(0, SEED_COUNT);
    }

    @BeforeEach
    void createBucket() {
        cluster.writableNodeCount = 3;
        makeDirectory("/data", 0777);
        addBucket("/data");
        createBackup();
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void holdsThroughRandomChanges(long seed) {
        random = new Random(seed);
        for (int step = 0; step < STEP_COUNT; step++) {
            List<String> names = new ArrayList<>(NAMES);
            Collections.shuffle(names, random);
            changeFiles(names.stream().map(name -> "/data/" + name).toList());
            checkIdentities();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void streamNoticesTheConcatOfItsTruncatedFile(boolean atVersion4) {
        if (atVersion4) {
            startAtVersion4();
        }
        overwriteFile("/data/a", 3);
        checkIdentities();
        truncateFile("/data/a", 1);
        overwriteFile("/data/b", 2);
        overwriteFile("/data/c", 0);
        concatFiles("/data/c", List.of("/data/a", "/data/b"));
        renameFile("/data/c", "/data/a");

        checkIdentities();
    }

    @Test
    void tagsOfTwoHistoriesDifferForConcatsWithTheSameLastBlock() {
        NAMES.forEach(name -> overwriteFile("/data/" + name, 1));
        createBackup();
        concatFiles("/data/a", List.of("/data/c", "/data/b", "/data/d"));
        checkIdentities();
        restoreBackup();
        concatFiles("/data/a", List.of("/data/b", "/data/c", "/data/d"));

        checkIdentities();
    }

    @Test
    void keepsTheAttributesOfFeatureVersion4() {
        startAtVersion4();
        uploadObject("/data/a");
        checkIdentities();

        featureVersion.raiseTo(FeatureVersion.CONTENT_MARKERS);

        checkIdentities();
    }

    @Test
    @ExpectedToFail(
            value =
                    "Before feature version 5 is finalized, a stream does not notice that a declared loss has shortened its file",
            failure = "contents for StreamKey")
    void streamNoticesADeclaredLossAtFeatureVersion4() {
        startAtVersion4();
        overwriteFile("/data/a", 1);
        loseFlushedBytes("/data/a");

        checkIdentities();
    }

    private void changeFiles(List<String> paths) {
        String path = paths.getFirst();
        if (!versionsByPath.containsKey(path)) {
            overwriteFile(path, random.nextInt(3));
            return;
        }
        switch (random.nextInt(20)) {
            case 0 -> overwriteFile(path, random.nextInt(7));
            case 1, 2, 3 -> appendUnits(path, random.nextInt(4));
            case 4, 5, 6 -> truncateFile(path, random.nextInt(getContents(path).length() + 1));
            case 7, 8, 9 -> concatFiles(path, paths.subList(1, 2 + random.nextInt(3)));
            case 10, 11 -> renameFile(path, paths.getLast());
            case 12, 13, 14 -> changeSnapshots();
            case 15, 16 -> uploadObject(path);
            case 17 -> loseFlushedBytes(path);
            case 18 -> createBackup();
            default -> restoreBackup();
        }
    }

    private void overwriteFile(String path, int unitCount) {
        writeFile(path, (long) unitCount * UNIT_BYTES);
        versionsByPath.put(path, new Version(createUnits(unitCount)));
    }

    /** Also without a byte, the append takes a new generation stamp, as Hadoop's does. */
    private void appendUnits(String path, int unitCount) {
        StreamKey stream = getStreamKey(path);
        LocatedBlock reopened = call(new Append(path, WRITER, false)).lastBlock();
        BlockVersion last = reopened == null ? null : renewStamp(reopened);
        for (int index = 0; index < unitCount; index++) {
            if (last == null || last.length() == BLOCK_SIZE) {
                last = addBlock(path, last);
            }
            last = withLength(last, last.length() + UNIT_BYTES);
        }
        call(new Complete(path, 0, WRITER, last));
        if (stream != null) {
            assertThat(getStreamKey(path)).as("stream after an append").isEqualTo(stream);
        }
        if (unitCount > 0) {
            versionsByPath.put(path, new Version(getContents(path) + createUnits(unitCount)));
        }
    }

    /** A reader sees two flushed units, and an operator then gives up one or both. */
    private void loseFlushedBytes(String path) {
        call(new Append(path, WRITER, true));
        addBlock(path, null);
        String flushedContents = getContents(path) + createUnits(2);
        checkStream(path, flushedContents);
        call(new RecoverLease(path, "other"));
        int keptCount = random.nextInt(2);
        cluster.recoveries
                .remove()
                .callback()
                .accept(
                        keptCount == 0
                                ? new RecoveryOutcome.Empty(true)
                                : new RecoveryOutcome.Recovered(UNIT_BYTES, new int[] {0, 1}, true));
        versionsByPath.put(path, new Version(flushedContents.substring(0, flushedContents.length() - 2 + keptCount)));
    }

    private BlockVersion renewStamp(LocatedBlock reopened) {
        BlockVersion block = reopened.block();
        BlockVersion renewed =
                withLength(call(new UpdateBlockForPipeline(WRITER, block)).block(), block.length());
        call(new UpdatePipeline(
                WRITER,
                block,
                renewed,
                reopened.nodes().stream().map(NodeLocation::name).toList()));
        return renewed;
    }

    private void truncateFile(String path, int unitCount) {
        call(new Truncate(path, (long) unitCount * UNIT_BYTES, WRITER));
        if (unitCount < getContents(path).length()) {
            versionsByPath.put(path, new Version(getContents(path).substring(0, unitCount)));
        }
    }

    private void concatFiles(String target, List<String> candidates) {
        List<String> sources = candidates.stream()
                .filter(path ->
                        versionsByPath.containsKey(path) && !getContents(path).isEmpty())
                .filter(path -> locateBlocks(path).blocks().size() < MAX_CONCAT_BLOCK_COUNT)
                .toList();
        if (!sources.isEmpty()) {
            call(new Concat(target, sources));
            StringBuilder contents = new StringBuilder(getContents(target));
            sources.forEach(path -> contents.append(versionsByPath.remove(path).contents()));
            versionsByPath.put(target, new Version(contents.toString()));
        }
    }

    private void renameFile(String source, String target) {
        call(new Rename2(source, target, true, false));
        versionsByPath.put(target, versionsByPath.remove(source));
    }

    /** Uploads an object in small parts, and may change and compact it. */
    private void uploadObject(String path) {
        String contents = createUnits(4);
        steps.uploadParts(getKey(path), Collections.nCopies(4, UNIT_BYTES), contents);
        versionsByPath.put(path, new Version(contents, true, new HashMap<>()));
        if (random.nextBoolean()) {
            return;
        }
        checkIdentities();
        if (random.nextBoolean()) {
            truncateFile(path, 3);
            checkIdentities();
        }
        simulation.runFor(Duration.ofMinutes(5));
        long fileId = getStatus(path).fileId();
        call(steps.prepareCommit(fileId));
        // The HTTP gateway knows only the blocks.
        versionsByPath.get(path).entityTags().remove("http");
    }

    private void changeSnapshots() {
        call(new AllowSnapshots("/data"));
        String name = SNAPSHOT_NAMES.get(random.nextInt(SNAPSHOT_NAMES.size()));
        String otherName = SNAPSHOT_NAMES.get(random.nextInt(SNAPSHOT_NAMES.size()));
        String directory = "/data/.snapshot/" + name;
        if (!exists(directory)) {
            call(new CreateSnapshot("/data", name));
            for (String file : NAMES) {
                versionsByPath.compute(directory + "/" + file, (_, _) -> {
                    Version live = versionsByPath.get("/data/" + file);
                    return live == null ? null : new Version(live.contents());
                });
            }
        } else if (exists("/data/.snapshot/" + otherName)) {
            call(new DeleteSnapshot("/data", name));
            NAMES.forEach(file -> versionsByPath.remove(directory + "/" + file));
        } else {
            call(new RenameSnapshot("/data", name, otherName));
            for (String file : NAMES) {
                Version version = versionsByPath.remove(directory + "/" + file);
                versionsByPath.compute("/data/.snapshot/" + otherName + "/" + file, (_, _) -> version);
            }
        }
    }

    private void createBackup() {
        Map<String, Version> savedVersions = new HashMap<>();
        versionsByPath.forEach((path, version) -> savedVersions.put(
                path, new Version(version.contents(), version.uploaded(), new HashMap<>(version.entityTags()))));
        backup = new Backup(image.copyThroughCheckpoint(TABLE_BYTES), savedVersions);
    }

    private void restoreBackup() {
        failOver(backup.image());
        versionsByPath.clear();
        versionsByPath.putAll(backup.versionsByPath());
        createBackup();
        // Two restores that are both pending have one history id, so only the first is read in that state.
        cluster.rollbackPending = incarnation == 0;
        if (cluster.rollbackPending) {
            checkIdentities();
        }
        cluster.rollbackPending = false;
        image.blocks().startIncarnation(++incarnation);
        image.namespace().getInodes().setFileIdOffset(incarnation << 16);
    }

    private void checkIdentities() {
        versionsByPath.forEach((path, version) -> {
            checkStream(path, version.contents());
            LocatedBlocks located = locateBlocks(path);
            List<Long> httpTag = new ArrayList<>(List.of(located.fileLength(), located.truncateMarker()));
            located.blocks()
                    .forEach(block -> httpTag.addAll(List.of(block.block().blockId(), block.offset())));
            checkTag(version, "http", httpTag);
            if (!path.contains("/.snapshot/")) {
                ObjectAttributes attributes = getAttributes(path);
                checkTag(version, "s3", attributes.getEtag());
                assertThat(attributes.getHeadersList().stream().map(ObjectHeader::getName))
                        .as("user metadata of %s", path)
                        .filteredOn(name -> name.startsWith("x-amz-meta-"))
                        .hasSize(version.uploaded() ? 1 : 0);
            }
        });
    }

    private void checkTag(Version version, String protocol, Object tag) {
        assertThat(contentsByTag.computeIfAbsent(tag, _ -> version.contents()))
                .as("contents with the %s tag %s", protocol, tag)
                .isEqualTo(version.contents());
        assertThat(version.entityTags().computeIfAbsent(protocol, _ -> tag))
                .as("%s tag of unchanged contents", protocol)
                .isEqualTo(tag);
    }

    private void checkStream(String path, String contents) {
        StreamKey stream = getStreamKey(path);
        if (stream != null) {
            assertThat(contents).as("contents for %s", stream).startsWith(contentsByStream.getOrDefault(stream, ""));
            contentsByStream.put(stream, contents);
        }
    }

    /** Returns null for a file without a block. */
    private StreamKey getStreamKey(String path) {
        LocatedBlocks located = locateBlocks(path);
        LocatedBlock first = located.blocks().isEmpty()
                ? located.lastBlock()
                : located.blocks().getFirst();
        return first == null
                ? null
                : new StreamKey(path, first.block().blockId(), located.truncateMarker(), located.historyId());
    }

    /** It asks for no tokens, which would postpone a compaction. */
    private LocatedBlocks locateBlocks(String path) {
        return call(new GetFileInfo(path, true, false)).orElseThrow().locations();
    }

    private ObjectAttributes getAttributes(String path) {
        return call(new OpenObject(OpenObjectRequest.newBuilder()
                        .setName(ObjectName.newBuilder().setDirectory("/data").setKey(getKey(path)))
                        .build()))
                .status()
                .getAttributes();
    }

    private String getContents(String path) {
        return versionsByPath.get(path).contents();
    }

    private String createUnits(int unitCount) {
        StringBuilder units = new StringBuilder();
        for (int index = 0; index < unitCount; index++) {
            units.append(nextUnit++);
        }
        return units.toString();
    }

    private static String getKey(String path) {
        return path.substring("/data/".length());
    }
}
