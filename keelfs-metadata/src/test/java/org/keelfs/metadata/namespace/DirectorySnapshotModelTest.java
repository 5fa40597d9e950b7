package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.AllowSnapshots;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl;
import org.keelfs.metadata.api.ClientRequest.CompareSnapshots;
import org.keelfs.metadata.api.ClientRequest.CreateSnapshot;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.DeleteSnapshot;
import org.keelfs.metadata.api.ContentSummary;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ExtendedAttribute;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.SnapshotDifferences;
import org.keelfs.metadata.namespace.proto.NamespaceSection;
import org.keelfs.metadata.table.RowTable;

/**
 * Makes random changes and compares every snapshot, through the client calls, with a deep copy from its creation. Reclamation overlaps
 * with the changes and with failovers. Whenever it has finished, exactly the inodes and blocks of the tree and the copies must exist.
 */
class DirectorySnapshotModelTest extends NamespaceFixture {
    private static final int SEED_COUNT = Integer.getInteger("keelfs.model.seeds", 40);
    private static final int STEP_COUNT = 600;
    private static final int MAX_SNAPSHOT_COUNT = 6;
    /** The simulation keeps every deposed server's tables on the heap. */
    private static final int TABLE_BYTES = 256 << 10;

    private static final List<String> TOP_DIRECTORIES = List.of("/r1", "/r2", "/outside");

    private record Block(long blockId, long length) {}

    /** What the calls that read say about one path. A file has no summary. */
    private record Node(
            FileStatus status,
            List<Block> blocks,
            long truncateMarker,
            List<AclEntry> acl,
            Set<ExtendedAttribute> attributes,
            List<Long> summary) {}

    /** {@code nodes} is by relative path, which is empty for the root and otherwise starts with a slash. */
    private record Copy(String root, String name, Map<String, Node> nodes) {
        String getPath() {
            return root + "/.snapshot/" + name;
        }
    }

    private final List<Copy> copies = new ArrayList<>();
    private SplittableRandom random;
    private List<String> livePaths;

    static LongStream streamSeeds() {
        return LongStream.range(0, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void snapshotsEqualTheirDeepCopiesAndNothingLeaks(long seed) throws IOException {
        random = new SplittableRandom(seed);
        recordsUndo = true;
        TOP_DIRECTORIES.forEach(directory -> makeDirectory(directory, 0755));
        call(new AllowSnapshots("/r1"));
        call(new AllowSnapshots("/r2"));
        for (int step = 0; step < STEP_COUNT; step++) {
            livePaths = new ArrayList<>();
            collectPaths("");
            switch (random.nextInt(40)) {
                case 0, 1, 2, 3, 4 -> changeSnapshots();
                case 5 -> checkSnapshots();
                case 6 -> checkExactRetention();
                case 7 -> failOver(image.copyThroughCheckpoint(TABLE_BYTES));
                case 8 -> checkUndo();
                default -> changeTree();
            }
            // A reclaim record follows a delete after 4 ms.
            simulation.runFor(Duration.ofMillis(random.nextInt(3)));
        }
        checkSnapshots();
        assertThat(image.getTrimmedContents())
                .isEqualTo(StateImage.replay(records).getTrimmedContents());
        while (!copies.isEmpty()) {
            deleteSnapshot();
            checkExactRetention();
            checkSnapshots();
        }
        checkNothingLeaks();
    }

    private void changeSnapshots() {
        if (copies.size() > random.nextInt(2 * MAX_SNAPSHOT_COUNT) || copies.size() == MAX_SNAPSHOT_COUNT) {
            deleteSnapshot();
            return;
        }
        String directory = random.nextInt(4) == 0 ? drawDirectory() : TOP_DIRECTORIES.get(random.nextInt(2));
        String name = "s" + records.size();
        submit(new AllowSnapshots(directory));
        if (submit(new CreateSnapshot(directory, name)).join() instanceof String) {
            copies.add(new Copy(directory, name, copyTree(directory)));
        }
    }

    private void deleteSnapshot() {
        Copy copy = copies.remove(random.nextInt(copies.size()));
        call(new DeleteSnapshot(copy.root(), copy.name()));
        if (random.nextInt(4) == 0) {
            submit(new ClientRequest.DisallowSnapshots(copy.root()));
        }
    }

    private void changeTree() {
        String path = drawExistingPath();
        switch (random.nextInt(24)) {
            case 0, 1, 2 -> submit(new ClientRequest.Mkdirs(drawNewPath(), 0755, true));
            case 3, 4 -> createFile(drawNewPath());
            case 5 -> createFile(path);
            case 6, 7, 8, 9 -> continueWriting(path);
            case 10, 11 -> {
                long length = exists(path) ? getStatus(path).length() : 0;
                long newLength = random.nextLong(length + 1);
                submit(new ClientRequest.Truncate(
                        path, newLength - random.nextInt(2) * (newLength % BLOCK_SIZE), WRITER));
            }
            case 12, 13, 14, 15 -> submit(new ClientRequest.Rename2(path, drawNewPath(), true, false));
            case 16, 17 -> submit(new Delete(path, true));
            case 18 -> {
                String directory = path.substring(0, path.lastIndexOf('/') + 1);
                submit(new ClientRequest.Concat(path, List.of(directory + drawName())));
            }
            case 19 -> submit(new ClientRequest.SetReplication(path, random.nextInt(1, 4)));
            default -> submit(drawAttributeChange(path));
        }
        while (!cluster.recoveries.isEmpty() && random.nextBoolean()) {
            finishRecovery();
        }
    }

    private ClientRequest<Done> drawAttributeChange(String path) {
        ExtendedAttribute attribute = new ExtendedAttribute(
                ExtendedAttribute.Namespace.USER,
                "a" + random.nextInt(2),
                ByteString.copyFromUtf8("v".repeat(random.nextInt(60))));
        return switch (random.nextInt(6)) {
            case 0 -> new ClientRequest.SetOwner(path, "user" + random.nextInt(5), null);
            case 1 -> new ClientRequest.SetPermission(path, random.nextInt(0777));
            case 2 -> new ClientRequest.SetTimes(path, random.nextInt(100), random.nextInt(100));
            case 3 ->
                new ChangeAcl(
                        path,
                        random.nextInt(3) == 0
                                ? ChangeAcl.Operation.REMOVE_ENTRIES
                                : ChangeAcl.Operation.MODIFY_ENTRIES,
                        List.of(new AclEntry(random.nextBoolean(), AclEntry.Type.USER, "user" + random.nextInt(3), 5)));
            case 4 -> new ClientRequest.RemoveXAttr(path, attribute);
            default -> new ClientRequest.SetXAttr(path, attribute, true, true);
        };
    }

    private void createFile(String path) {
        if (submit(createRequest(path, true)).join() instanceof FileStatus) {
            continueWriting(path);
        }
    }

    /** Opens the file if it is closed, and makes some of a writer's calls. No call takes back a recorded length. */
    private void continueWriting(String path) {
        if (!exists(path) || getStatus(path).directory()) {
            return;
        }
        submit(new ClientRequest.Append(path, WRITER, random.nextInt(4) == 0));
        for (int callCount = random.nextInt(4); callCount > 0; callCount--) {
            BlockVersion last = drawLastBlock(path);
            submit(
                    last != null && random.nextBoolean()
                            ? new ClientRequest.Fsync(path, 0, WRITER, last.length())
                            : new ClientRequest.AddBlock(path, 0, WRITER, last, List.of()));
        }
        switch (random.nextInt(8)) {
            case 0 -> {}
            case 1 -> submit(new ClientRequest.RecoverLease(path, "other"));
            default -> submit(new ClientRequest.Complete(path, 0, WRITER, drawLastBlock(path)));
        }
    }

    private BlockVersion drawLastBlock(String path) {
        LocatedBlocks located = call(new ClientRequest.GetFileInfo(path, true, false))
                .orElseThrow()
                .locations();
        if (located.lastBlock() == null) {
            return null;
        }
        BlockVersion block = located.lastBlock().block();
        long length = random.nextBoolean() ? BLOCK_SIZE : random.nextLong(block.length(), BLOCK_SIZE + 1);
        return located.lastBlockComplete() ? block : withLength(block, length);
    }

    private void finishRecovery() {
        long blockId = cluster.recoveries.getFirst().request().blockId();
        long recordedLength = image.blocks().exists(blockId) ? image.blocks().getLength(blockId) : 0;
        cluster.finishRecovery(random.nextLong(Math.max(1, recordedLength), BLOCK_SIZE + 1));
    }

    /** Applies some changes, undoes them, and continues on the undone state. */
    private void checkUndo() {
        int recordCount = records.size();
        Map<String, ByteString> contents = image.getTrimmedContents();
        List<Copy> oldCopies = List.copyOf(copies);
        for (int step = 0; step < 5; step++) {
            changeTree();
            changeSnapshots();
            simulation.runFor(Duration.ofMillis(random.nextInt(5)));
        }
        assertThat(image.blocks().getUndoLog().tryUndoRecords(recordCount, records.size()))
                .isTrue();
        records.subList(recordCount, records.size()).clear();
        assertThat(image.getTrimmedContents()).isEqualTo(contents);
        copies.clear();
        copies.addAll(oldCopies);
        failOver(image);
        checkSnapshots();
    }

    private void checkSnapshots() {
        for (Copy copy : copies) {
            assertThat(copyTree(copy.getPath())).as(copy.getPath()).isEqualTo(copy.nodes());
            for (Node node : copy.nodes().values()) {
                for (Block block : node.blocks()) {
                    assertThat(image.blocks().exists(block.blockId()))
                            .as("%s exists", block)
                            .isTrue();
                    assertThat(image.blocks().getLength(block.blockId())).isGreaterThanOrEqualTo(block.length());
                    assertThat(image.blocks().getReplication(block.blockId()))
                            .isGreaterThanOrEqualTo(node.status().replication());
                }
            }
            checkComparison(copy, new Copy(copy.root(), "", copyTree(copy.root())));
            copies.subList(copies.indexOf(copy) + 1, copies.size()).stream()
                    .filter(later -> later.root().equals(copy.root()))
                    .forEach(later -> checkComparison(copy, later));
        }
    }

    private void checkComparison(Copy earlier, Copy later) {
        Map<Long, String> laterPaths = new HashMap<>();
        later.nodes().forEach((path, node) -> laterPaths.put(node.status().fileId(), path));
        List<String> expected = new ArrayList<>();
        Map<Long, String> createdPaths = new HashMap<>();
        Set<Long> reachedIds = new HashSet<>();
        earlier.nodes().forEach((path, node) -> {
            long fileId = node.status().fileId();
            String laterPath = laterPaths.get(fileId);
            if (laterPath == null || (!path.isEmpty() && !reachedIds.contains(getParentId(earlier, path)))) {
                return;
            }
            reachedIds.add(fileId);
            Map<String, Long> oldChildren = getChildIds(earlier, path);
            Map<String, Long> newChildren = getChildIds(later, laterPath);
            if (!oldChildren.equals(newChildren)
                    || !getComparedAttributes(node)
                            .equals(getComparedAttributes(later.nodes().get(laterPath)))) {
                expected.add((node.status().directory() ? "MODIFIED_DIRECTORY " : "MODIFIED_FILE ") + path);
            }
            oldChildren.forEach((name, childId) -> {
                if (!childId.equals(newChildren.get(name))) {
                    String target = laterPaths.get(childId);
                    expected.add(target == null ? "DELETED " + path + name : "RENAMED " + path + name + " " + target);
                }
            });
            newChildren.forEach((name, childId) -> createdPaths.put(childId, path + name));
        });
        createdPaths.keySet().removeAll(reachedIds);
        createdPaths.values().forEach(path -> expected.add("CREATED " + path));

        SnapshotDifferences result =
                call(new CompareSnapshots(earlier.root(), earlier.name(), later.name(), false, ""));
        assertThat(result.differences())
                .map(difference -> difference.kind()
                        + (difference.path().isEmpty() ? " " : " /")
                        + difference.path()
                        + (difference.targetPath() == null ? "" : " /" + difference.targetPath()))
                .containsExactlyInAnyOrderElementsOf(expected);
    }

    private static List<Object> getComparedAttributes(Node node) {
        FileStatus status = node.status();
        return List.of(
                status.length(),
                status.replication(),
                status.permission(),
                status.owner(),
                node.acl(),
                node.attributes(),
                node.truncateMarker());
    }

    private static long getParentId(Copy copy, String path) {
        return copy.nodes()
                .get(path.substring(0, path.lastIndexOf('/')))
                .status()
                .fileId();
    }

    /** The names start with a slash. */
    private static Map<String, Long> getChildIds(Copy copy, String directory) {
        Map<String, Long> ids = new HashMap<>();
        copy.nodes().forEach((path, node) -> {
            if (path.startsWith(directory + "/") && path.lastIndexOf('/') == directory.length()) {
                ids.put(path.substring(directory.length()), node.status().fileId());
            }
        });
        return ids;
    }

    private void checkExactRetention() {
        awaitReclamation();
        Map<String, Node> liveNodes = copyTree("");
        List<Node> nodes = Stream.concat(
                        liveNodes.values().stream(), copies.stream().flatMap(copy -> copy.nodes().values().stream()))
                .toList();
        assertThat(image.namespace().getInodes().getInodeCount())
                .isEqualTo(nodes.stream()
                        .map(node -> node.status().fileId())
                        .distinct()
                        .count());
        Set<Long> neededIds = new HashSet<>();
        nodes.forEach(node -> node.blocks().forEach(block -> neededIds.add(block.blockId())));
        for (int slot = 1; slot < image.blocks().getSlotCount(); slot++) {
            long blockId = image.blocks().getBlockIdAt(slot);
            if (blockId != 0 && image.blocks().getLength(blockId) > 0) {
                assertThat(neededIds).contains(blockId);
            }
        }
        Set<Long> liveIds = new HashSet<>();
        liveNodes.values().forEach(node -> node.blocks().forEach(block -> liveIds.add(block.blockId())));
        neededIds.removeAll(liveIds);
        for (long blockId : neededIds) {
            String path = image.namespace()
                    .getSnapshots()
                    .findRetainedPath(image.blocks().getOwner(blockId), blockId);
            assertThat(getBlocks(path)).extracting(BlockVersion::blockId).contains(blockId);
        }
        assertThat(call(new ClientRequest.GetContentSummary("/")).retainedBytes())
                .isGreaterThanOrEqualTo(neededIds.size());
        Map<Long, Long> replicaBytesByBlockId = new TreeMap<>();
        for (Node node : nodes) {
            int replication = node.status().replication();
            for (Block block : node.blocks()) {
                replicaBytesByBlockId.merge(block.blockId(), block.length() * replication, Math::max);
            }
        }
        long storedBytes = replicaBytesByBlockId.values().stream()
                .mapToLong(Long::longValue)
                .sum();
        assertThat(call(new ClientRequest.GetContentSummary("/")).spaceConsumed())
                .isGreaterThanOrEqualTo(storedBytes);
    }

    /** Also closes the open files that only snapshots have. */
    private void awaitReclamation() {
        simulation.runUntil(() -> {
            while (!cluster.recoveries.isEmpty()) {
                finishRecovery();
            }
            NamespaceState state = image.namespace();
            return !state.needsReclaim()
                    && state.getLeases().getLeases().stream()
                            .allMatch(lease -> state.getTree().isWithin(lease.getInode(), 1));
        });
    }

    private void checkNothingLeaks() throws IOException {
        assertThat(image.namespace().getSnapshots().getUsedBytes()).isZero();
        assertThat(call(new ClientRequest.GetContentSummary("/")).retainedBytes())
                .isZero();
        for (Node node : copyTree("").values()) {
            for (Block block : node.blocks()) {
                assertThat(image.blocks().getLength(block.blockId())).isEqualTo(block.length());
                assertThat(image.blocks().getReplication(block.blockId()))
                        .isEqualTo(node.status().replication());
            }
        }
        listDirectory("/").forEach(entry -> call(new Delete("/" + entry.name().toStringUtf8(), true)));
        awaitReclamation();
        assertThat(image.blocks().getBlockCount()).isZero();
        assertThat(image.namespace().getInodes().getInodeCount()).isOne();
        assertThat(NamespaceSection.parseFrom(image.namespace().saveSection()).getAclsCount())
                .isZero();
        for (RowTable table : image.namespace().getTables()) {
            if (List.of("inode-blobs", "snapshots").contains(table.getName())) {
                assertThat(table.getInt(0, 8))
                        .as("used rows of " + table.getName())
                        .isZero();
            }
        }
    }

    private Map<String, Node> copyTree(String root) {
        Map<String, Node> nodes = new TreeMap<>();
        copyNode(root, "", nodes);
        return nodes;
    }

    private void copyNode(String root, String relativePath, Map<String, Node> nodes) {
        String path = (root + relativePath).isEmpty() ? "/" : root + relativePath;
        FileStatus status = getStatus(path);
        List<Block> blocks = new ArrayList<>();
        long truncateMarker = 0;
        List<Long> totals = List.of();
        if (status.directory()) {
            ContentSummary summary = call(new ClientRequest.GetContentSummary(path));
            totals = List.of(
                    summary.length(),
                    summary.fileCount(),
                    summary.directoryCount(),
                    summary.spaceConsumed() - summary.retainedBytes());
            List<FileStatus> entries = listDirectory(path);
            assertThat(entries).hasSize(status.childCount());
            entries.forEach(
                    entry -> copyNode(root, relativePath + "/" + entry.name().toStringUtf8(), nodes));
        } else {
            truncateMarker = call(new ClientRequest.GetFileInfo(path, false, false, true))
                    .orElseThrow()
                    .truncateMarker();
            if (!path.contains("/.snapshot/")) {
                truncateMarker = TruncateMarkers.computeViewMarker(status.fileId(), truncateMarker, status.length());
            }
            for (LocatedBlock block : call(new ClientRequest.GetFileInfo(path, true, false))
                    .orElseThrow()
                    .locations()
                    .blocks()) {
                if (block.block().length() > 0) {
                    blocks.add(new Block(block.block().blockId(), block.block().length()));
                }
            }
            assertThat(blocks.stream().mapToLong(Block::length).sum()).isEqualTo(status.length());
        }
        // A snapshot's root shows the snapshot's creation time, and is no root itself.
        FileStatus comparedStatus = new FileStatus(
                status.fileId(),
                status.name(),
                status.directory(),
                status.length(),
                status.replication(),
                status.blockSize(),
                relativePath.isEmpty() ? 0 : status.modificationTime(),
                status.accessTime(),
                status.permission(),
                status.hasAcl(),
                status.owner(),
                status.group(),
                status.childCount(),
                null,
                0);
        nodes.put(
                relativePath,
                new Node(
                        comparedStatus,
                        blocks,
                        truncateMarker,
                        call(new ClientRequest.GetAclStatus(path)).entries(),
                        Set.copyOf(call(new ClientRequest.GetXAttrs(path, List.of()))),
                        totals));
    }

    /** The path of a directory ends with a slash. */
    private void collectPaths(String directory) {
        for (FileStatus entry : listDirectory(directory + "/")) {
            String path = directory + "/" + entry.name().toStringUtf8();
            livePaths.add(entry.directory() ? path + "/" : path);
            if (entry.directory()) {
                collectPaths(path);
            }
        }
    }

    /** Returns no top directory. */
    private String drawExistingPath() {
        String path = livePaths.get(random.nextInt(livePaths.size())).replaceAll("/$", "");
        return TOP_DIRECTORIES.contains(path) ? drawNewPath() : path;
    }

    private String drawDirectory() {
        List<String> directories =
                livePaths.stream().filter(path -> path.endsWith("/")).toList();
        return directories.get(random.nextInt(directories.size())).replaceAll("/$", "");
    }

    private String drawNewPath() {
        return drawDirectory() + "/" + drawName();
    }

    private String drawName() {
        return Objects.toString(random.nextInt(3)).repeat(random.nextInt(3) == 0 ? 60 : 1);
    }
}
