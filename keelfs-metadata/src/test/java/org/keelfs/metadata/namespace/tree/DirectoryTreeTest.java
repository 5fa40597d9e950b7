package org.keelfs.metadata.namespace.tree;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.keelfs.metadata.namespace.tree.DirectoryTree.ROOT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.table.HeapTableMemory;
import org.keelfs.metadata.table.NativeTableMemory;
import org.keelfs.metadata.table.TableMemory;
import org.keelfs.sim.junit.ExpectedToFail;

class DirectoryTreeTest {
    @Test
    void refusesToUnlinkRowZero() {
        DirectoryTree tree = createTree(new HeapTableMemory(1 << 20));

        assertThatIllegalStateException().isThrownBy(() -> tree.unlinkInode(0));
    }

    @Test
    void recreatedDirectoryIsBalancedAfterAReclaimInNameOrder() {
        DirectoryTree tree = createTree(new HeapTableMemory(1 << 20));
        int root = tree.getInodes().getChildRoot(recreateDirectory(tree, 1000, true));

        assertThat(getHeight(tree.getInodes(), root)).isLessThan(40);
    }

    @Test
    void changesAndCountsATreapOfLinearDepth() {
        DirectoryTree tree = createTree(new HeapTableMemory(1 << 23));
        int directory = recreateDirectory(tree, 50_000, false);

        assertThat(tree.countChildrenAfter(directory, new byte[] {'!'}, true)).isEqualTo(50_000);
        deleteSubtree(tree, addChild(tree, directory, new byte[] {'!'}, false), true);
        deleteSubtree(tree, tree.listChildren(directory, new byte[0], 1).getInt(0), true);
        assertThat(tree.listChildren(directory, new byte[0], 50_000).size()).isEqualTo(49_999);
        deleteSubtree(tree, directory, true);
        assertThat(tree.getInodes().getInodeCount()).isEqualTo(1);
    }

    @Test
    void chosenFileIdsBreakTheChainAfterAReclaimInPriorityOrder() {
        DirectoryTree tree = createTree(new HeapTableMemory(1 << 23));
        InodeTable inodes = tree.getInodes();
        deleteSubtree(tree, createSequentialChildren(tree, 30_000), false);

        for (int index = 0; index < 30_000; index++) {
            inodes.selectNextFileId(inodes.peekFileIds(1).getFirst());
            addChild(tree, ROOT, "%06d".formatted(index).getBytes(UTF_8), false);
        }

        assertThat(getHeight(inodes, inodes.getChildRoot(ROOT))).isLessThan(400);
        assertThat(inodes.getHighestInode()).isEqualTo(30_002);
    }

    @Test
    @ExpectedToFail(
            value = "At feature version 1, whose records state no file ids, a refilled directory is slow",
            failure = "to be less than: 40")
    void recreatedDirectoryIsBalancedWithoutChosenFileIds() {
        DirectoryTree tree = createTree(new HeapTableMemory(1 << 20));
        int root = tree.getInodes().getChildRoot(recreateDirectory(tree, 1000, false));

        assertThat(getHeight(tree.getInodes(), root)).isLessThan(40);
    }

    private static int recreateDirectory(DirectoryTree tree, int childCount, boolean inNameOrder) {
        int directory = createSequentialChildren(tree, childCount);
        tree.unlinkInode(directory);
        tree.discardInode(directory);
        while (tree.getNextDiscarded() != 0) {
            tree.reclaimNextDiscarded(inNameOrder);
        }
        return createSequentialChildren(tree, childCount);
    }

    private static int createSequentialChildren(DirectoryTree tree, int childCount) {
        int directory = addChild(tree, ROOT, new byte[] {'d'}, true);
        IntStream.range(0, childCount)
                .forEach(index ->
                        addChild(tree, directory, "%06d".formatted(index).getBytes(UTF_8), false));
        return directory;
    }

    private static int getHeight(InodeTable inodes, int node) {
        return node == 0
                ? 0
                : 1
                        + Math.max(
                                getHeight(inodes, inodes.getSibling(node, 0)),
                                getHeight(inodes, inodes.getSibling(node, 1)));
    }

    @Test
    void refusesLinkThatWouldFormCycle() {
        DirectoryTree tree = createTree(new HeapTableMemory(1 << 20));
        int directory = tree.createInode(true);

        assertThatIllegalStateException().isThrownBy(() -> tree.linkInode(directory, directory, new byte[] {'a'}));
    }

    @Test
    void agreesWithSortedMapUnderRandomLinksAndDeletes() {
        DirectoryTree tree = createTree(new HeapTableMemory(1 << 20));
        TreeMap<byte[], Integer> expected = new TreeMap<>(Arrays::compare);
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 20_000; step++) {
            byte[] name = new byte[1 + random.nextInt(InodeTable.MAX_NAME_BYTES)];
            name[name.length - 1] = (byte) (random.nextInt(8) * 32);
            int inode = tree.findChild(ROOT, name, 0, name.length);
            assertThat(inode).isEqualTo(expected.getOrDefault(name, 0));
            if (inode == 0) {
                expected.put(name, addChild(tree, ROOT, name, false));
            } else {
                assertThat(tree.getInodes().getName(inode)).isEqualTo(name);
                expected.remove(name);
                deleteSubtree(tree, inode, false);
            }
            assertThat(List.copyOf(tree.listChildren(ROOT, name, 5)))
                    .isEqualTo(expected.tailMap(name, false).values().stream()
                            .limit(5)
                            .toList());
        }
        assertThat(tree.getInodes().getInodeCount()).isEqualTo(expected.size() + 1);
    }

    @Test
    void listsMillionEntriesInOrderByPages() {
        try (TableMemory memory = new NativeTableMemory()) {
            DirectoryTree tree = createTree(memory);
            int entryCount = 1_000_000;
            for (int index = 0; index < entryCount; index++) {
                addChild(tree, ROOT, ("part-" + (entryCount + index)).getBytes(UTF_8), false);
            }
            IntList listed = new IntArrayList();
            IntList page = tree.listChildren(ROOT, new byte[0], 1000);
            while (!page.isEmpty()) {
                listed.addAll(page);
                page = tree.listChildren(ROOT, tree.getInodes().getName(page.getInt(page.size() - 1)), 1000);
            }
            assertThat(Arrays.mismatch(
                            listed.toIntArray(),
                            IntStream.range(2, entryCount + 2).toArray()))
                    .isEqualTo(-1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverReissuesFileIdOfReclaimedInode(boolean inNameOrder) {
        DirectoryTree tree = createTree(new HeapTableMemory(1 << 16));
        int directory = addChild(tree, ROOT, new byte[] {'d'}, true);
        int file = addChild(tree, directory, new byte[] {'f'}, false);
        long fileId = tree.getInodes().getFileId(file);
        tree.unlinkInode(directory);
        assertThat(tree.findLinkedInode(fileId)).isZero();
        tree.linkInode(directory, ROOT, new byte[] {'e'});
        assertThat(tree.getPath(tree.findLinkedInode(fileId))).isEqualTo("/e/f");

        deleteSubtree(tree, directory, inNameOrder);
        int newDirectory = addChild(tree, ROOT, new byte[] {'d'}, true);

        assertThat(tree.findChild(newDirectory, new byte[] {'f'}, 0, 1)).isZero();
        assertThat(addChild(tree, newDirectory, new byte[] {'f'}, false)).isEqualTo(file);
        assertThat(tree.findLinkedInode(fileId)).isZero();
    }

    private static DirectoryTree createTree(TableMemory memory) {
        DirectoryTree tree = new DirectoryTree(memory);
        tree.createInode(true);
        return tree;
    }

    private static int addChild(DirectoryTree tree, int parent, byte[] name, boolean directory) {
        int inode = tree.createInode(directory);
        tree.linkInode(inode, parent, name);
        return inode;
    }

    private static void deleteSubtree(DirectoryTree tree, int inode, boolean inNameOrder) {
        tree.unlinkInode(inode);
        tree.discardInode(inode);
        while (tree.getNextDiscarded() != 0) {
            tree.reclaimNextDiscarded(inNameOrder);
        }
    }
}
