package org.keelfs.bench.hdfs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.fs.permission.PermissionStatus;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockIdManager;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockInfo;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockInfoContiguous;
import org.apache.hadoop.hdfs.server.common.HdfsServerConstants.NamenodeRole;
import org.apache.hadoop.hdfs.server.namenode.FSDirectory;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.server.namenode.INode;
import org.apache.hadoop.hdfs.server.namenode.INodeDirectory;
import org.apache.hadoop.hdfs.server.namenode.INodeFile;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.dataset.BlockCatalog;
import org.keelfs.bench.dataset.Dataset;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.dataset.DirectoryTree;
import org.keelfs.bench.dataset.InventoryFile;

/** Inserts the dataset's closed files into an in-process namespace, and saves it as an fsimage. It is not aged. */
public final class FsImageWriter implements ImageWriter {
    private static final long FIRST_BLOCK_ID = (1L << 30) + 1;
    private static final long FIRST_GENERATION_STAMP = 1_001;

    @Override
    public void writeDataset(String datasetDirectory, DatasetSpec spec) throws IOException {
        Path directory = Path.of(datasetDirectory);
        Dataset dataset = new Dataset(spec);
        BlockCatalog catalog = BlockCatalog.create(directory, spec);
        int catalogRowCount = spec.blockCount() + spec.getOpenFileCount();
        for (int block = 0; block < catalogRowCount; block++) {
            catalog.setBlock(block, FIRST_BLOCK_ID + block, FIRST_GENERATION_STAMP + block);
        }
        InventoryFile.write(directory, dataset, catalog);

        Configuration configuration = new HdfsConfiguration();
        HdfsSettings.TUNING.forEach(configuration::set);
        configuration.set("fs.defaultFS", "hdfs://127.0.0.1");
        configuration.set(
                "dfs.namenode.name.dir",
                directory.resolve(NAME_DIRECTORY).toUri().toString());
        NameNode.initMetrics(configuration, NamenodeRole.NAMENODE);
        NameNode.format(configuration);
        FSNamesystem namesystem = (FSNamesystem)
                invokeMethod(FSNamesystem.class, null, "loadFromDisk", Configuration.class, configuration);
        long lastInodeId = addInodes(namesystem.getFSDirectory(), dataset, catalog);
        invokeMethod(FSDirectory.class, namesystem.getFSDirectory(), "resetLastInodeId", long.class, lastInodeId);
        BlockIdManager blockIds = namesystem.getBlockManager().getBlockIdManager();
        blockIds.setLastAllocatedContiguousBlockId(FIRST_BLOCK_ID + catalogRowCount);
        blockIds.setGenerationStamp(FIRST_GENERATION_STAMP + catalogRowCount);
        namesystem.getFSImage().saveNamespace(namesystem);
        namesystem.getFSImage().close();
    }

    /** Calls a package-private method that has one parameter. */
    private static Object invokeMethod(
            Class<?> type, @Nullable Object target, String name, Class<?> parameterType, Object argument)
            throws IOException {
        try {
            Method method = type.getDeclaredMethod(name, parameterType);
            method.setAccessible(true);
            return method.invoke(target, argument);
        } catch (ReflectiveOperationException e) {
            throw new IOException("cannot call " + type.getSimpleName() + "." + name, e);
        }
    }

    /** Returns the last inode id that it used. */
    private static long addInodes(FSDirectory tree, Dataset dataset, BlockCatalog catalog) {
        PermissionStatus permission = new PermissionStatus(DatasetSpec.OWNER, "supergroup", new FsPermission("755"));
        DirectoryTree directories = dataset.getDirectories();
        INodeDirectory[] inodes = new INodeDirectory[directories.getCount()];
        inodes[DirectoryTree.ROOT] = tree.getRoot();
        long inodeId = tree.getLastInodeId();
        for (int directory = 1; directory < inodes.length; directory++) {
            inodes[directory] = new INodeDirectory(
                    ++inodeId,
                    directories.getName(directory).getBytes(UTF_8),
                    permission,
                    dataset.getModificationTimeMillis(0));
            addInode(tree, inodes[directories.getParent(directory)], inodes[directory]);
            for (int offset = 0; offset < dataset.getFileCount(directory); offset++) {
                int file = dataset.getFirstFile(directory) + offset;
                long timeMillis = dataset.getModificationTimeMillis(file);
                addInode(
                        tree,
                        inodes[directory],
                        new INodeFile(
                                ++inodeId,
                                dataset.getFileName(file).getBytes(UTF_8),
                                permission,
                                timeMillis,
                                timeMillis,
                                createBlocks(dataset, catalog, file),
                                (short) dataset.getReplication(file),
                                dataset.getSpec().blockSize()));
            }
        }
        return inodeId;
    }

    private static BlockInfo[] createBlocks(Dataset dataset, BlockCatalog catalog, int file) {
        BlockInfo[] blocks = new BlockInfo[dataset.getBlockCount(file)];
        for (int position = 0; position < blocks.length; position++) {
            int block = dataset.getFirstBlock(file) + position;
            // An fsimage stores no locations, so no slots for them are needed.
            blocks[position] = new BlockInfoContiguous(
                    new Block(
                            catalog.getBlockId(block),
                            dataset.getBlockLength(file, position),
                            catalog.getGenerationStamp(block)),
                    (short) 0);
        }
        return blocks;
    }

    private static void addInode(FSDirectory tree, INodeDirectory parent, INode child) {
        parent.addChild(child);
        tree.addToInodeMap(child);
    }
}
