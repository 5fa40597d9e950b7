package org.keelfs.bench.load;

import static org.keelfs.bench.load.WrongAnswerException.checkEqual;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.PrivilegedExceptionAction;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSInputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.DirectoryListing;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.keelfs.bench.dataset.Dataset;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.load.ClientFiles.Change;
import org.keelfs.bench.load.ClientFiles.Entry;
import org.keelfs.metadata.api.NodeLocation;

/** Performs checked operations through one unmodified Hadoop client, which has its own connection. */
final class HadoopClient {
    private static final int READ_BYTES = 1_024;
    private static final int BUFFER_BYTES = 4_096;

    private final DFSClient client;
    private final AnswerChecker checker;
    private final Dataset dataset;

    HadoopClient(Configuration configuration, AnswerChecker checker) throws IOException {
        this.checker = checker;
        dataset = checker.getDataset();
        PrivilegedExceptionAction<DFSClient> factory =
                () -> new DFSClient(FileSystem.getDefaultUri(configuration), configuration);
        try {
            // Hadoop shares a connection among the clients of one UserGroupInformation instance.
            client = KerberosLogin.createUser(configuration, DatasetSpec.OWNER).doAs(factory);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    void openFile(int file, RandomGenerator random) throws IOException {
        try (DFSInputStream input = client.open(dataset.getFilePath(file))) {
            checkEqual("file length", dataset.getFileLength(file), input.getFileLength());
            List<LocatedBlock> blocks = awaitLocations(dataset.getFilePath(file), input.getAllBlocks());
            checkEqual("block count", dataset.getBlockCount(file), blocks.size());
            for (int position = 0; position < blocks.size(); position++) {
                ExtendedBlock block = blocks.get(position).getBlock();
                DatanodeInfo[] locations = blocks.get(position).getLocations();
                checker.checkBlock(
                        file,
                        position,
                        block.getBlockId(),
                        block.getGenerationStamp(),
                        block.getNumBytes(),
                        locations.length);
                for (DatanodeInfo location : locations) {
                    checker.checkLocation(file, position, location.getXferPort());
                }
            }
            int position = random.nextInt(blocks.size());
            int blockLength = dataset.getBlockLength(file, position);
            int offset = random.nextInt(blockLength);
            byte[] bytes = new byte[Math.min(READ_BYTES, blockLength - offset)];
            input.readFully(blocks.get(position).getStartOffset() + offset, ByteBuffer.wrap(bytes));
            checker.checkContents(file, position, offset, bytes);
        }
    }

    /** Does what a stream does at a placeholder: it asks for that block, which waits for its report, and opens the file again. */
    private List<LocatedBlock> awaitLocations(String path, List<LocatedBlock> openedBlocks) throws IOException {
        List<LocatedBlock> blocks = openedBlocks;
        long startNanos = System.nanoTime();
        while (true) {
            if (checker.expectsAbsentNodes() && blocks.stream().anyMatch(block -> block.getLocations().length == 0)) {
                checker.checkReportWait(startNanos);
                blocks = client.getLocatedBlocks(path, 0).getLocatedBlocks();
                continue;
            }
            Optional<LocatedBlock> unreported = blocks.stream()
                    .filter(block -> Arrays.stream(block.getLocations())
                            .anyMatch(location -> location.getIpcPort() == NodeLocation.PLACEHOLDER_RPC_PORT))
                    .findFirst();
            if (unreported.isEmpty()) {
                return blocks;
            }
            LocatedBlocks range = client.getLocatedBlocks(path, unreported.get().getStartOffset());
            checkEqual("presence of a replica", true, range.get(0).getLocations().length > 0);
            blocks = client.getLocatedBlocks(path, 0).getLocatedBlocks();
        }
    }

    void statFile(int file) throws IOException {
        HdfsFileStatus status = getStatus(dataset.getFilePath(file));
        checker.checkStatus(file, status.getLen(), status.getReplication(), status.getModificationTime());
    }

    void listDirectory(int directory) throws IOException {
        DirectoryListing listing =
                client.listPaths(dataset.getDirectories().getPath(directory), HdfsFileStatus.EMPTY_NAME);
        if (listing == null) {
            throw new WrongAnswerException("the directory does not exist");
        }
        HdfsFileStatus[] entries = listing.getPartialListing();
        checker.checkListing(
                directory,
                entries.length,
                listing.hasMore(),
                index -> entries[index].getLocalName(),
                index -> entries[index].getLen());
    }

    void applyChange(Change change) throws IOException {
        String path = change.source().path();
        FsPermission permission = new FsPermission(change.result().permission());
        switch (change.kind()) {
            case RENAME -> client.rename(path, change.result().path(), Options.Rename.NONE);
            case DELETE -> checkEqual("result of delete", true, client.delete(path, false));
            case MKDIR ->
                checkEqual(
                        "result of mkdirs",
                        true,
                        client.mkdirs(path, new FsPermission(ClientFiles.DIRECTORY_PERMISSION), false));
            case SET_PERMISSION -> client.setPermission(path, permission);
            default -> {
                try (OutputStream output = client.create(
                        path,
                        permission,
                        EnumSet.of(CreateFlag.CREATE),
                        ClientFiles.REPLICATION,
                        DatasetSpec.DEFAULT_BLOCK_SIZE,
                        null,
                        BUFFER_BYTES,
                        null)) {
                    output.write(change.result().getContents());
                }
            }
        }
    }

    /** Checks a file that the load wrote, and passes its block id to {@code blockIds}. */
    void verifyFile(Entry file, LongConsumer blockIds) throws IOException {
        HdfsFileStatus status = getStatus(file.path());
        checkEqual("file length", ClientFiles.FILE_LENGTH, status.getLen());
        checkEqual("permission", file.permission(), status.getPermission().toShort());
        try (DFSInputStream input = client.open(file.path())) {
            input.getAllBlocks()
                    .forEach(block -> blockIds.accept(block.getBlock().getBlockId()));
            checkEqual("contents", ByteBuffer.wrap(file.getContents()), ByteBuffer.wrap(input.readAllBytes()));
        }
    }

    void verifyExistence(String path, boolean expected) throws IOException {
        checkEqual("existence", expected, client.exists(path));
    }

    private HdfsFileStatus getStatus(String path) throws IOException {
        HdfsFileStatus status = client.getFileInfo(path);
        if (status == null) {
            throw new WrongAnswerException("the file does not exist");
        }
        return status;
    }
}
