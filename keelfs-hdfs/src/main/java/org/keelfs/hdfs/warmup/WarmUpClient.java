package org.keelfs.hdfs.warmup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateFlagProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.FsyncRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetContentSummaryRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetServerDefaultsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.Rename2RequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenameRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenewLeaseRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetPermissionRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetTimesRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.UpdateBlockForPipelineRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.CryptoProtocolVersionProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.CodedInputStream;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.server.ScratchServer;

/**
 * Makes the common calls on a {@link ScratchServer}. The compiler turns a branch that was never taken into a
 * deoptimization, so the calls vary as real ones do: in the depth and length of paths, the sizes of files and directories,
 * client libraries, retries, errors and the way in which connections end. Not thread-safe.
 */
public final class WarmUpClient implements AutoCloseable {
    private static final int MAX_NAME_LENGTH = 64;
    private static final int MAX_DEPTH = 8;
    private static final int MAX_BLOCK_COUNT = 20;

    /** Enough for the server to share the file's block list among its readers. */
    private static final int LARGE_FILE_BLOCK_COUNT = 80;

    /** What Hadoop's client requests without the generated configuration. */
    private static final long DEFAULT_PREFETCH_LENGTH = 10 * ScratchServer.BLOCK_LENGTH;

    private static final int BURST_CALL_COUNT = 64;
    private static final List<WarmUpProfile> JAVA_PROFILES =
            List.of(WarmUpProfile.CONFIGURED_JAVA, WarmUpProfile.JAVA, WarmUpProfile.JAVA_ON_RUST_PORT);

    private final Map<WarmUpProfile, WarmUpConnection> connections = new EnumMap<>(WarmUpProfile.class);
    private final WarmUpProfile javaProfile;
    private WarmUpConnection connection;
    private int roundCount;
    private final SplittableRandom random;
    private final String writerSuffix;
    private final String largeFile;
    private final List<String> directories = new ArrayList<>();
    private final List<String> files = new ArrayList<>();

    /** Creates a client of {@code router}. Clients 0 and 1 are the superuser. */
    public WarmUpClient(LoopbackRouter router, int clientIndex) throws IOException {
        random = new SplittableRandom(clientIndex);
        writerSuffix = "warm-up_" + clientIndex;
        for (WarmUpProfile profile : WarmUpProfile.values()) {
            WarmUpConnection newConnection = new WarmUpConnection(
                    router.getAddress(profile.getPort()),
                    clientIndex <= 1 ? ScratchServer.SUPERUSER : "user-" + clientIndex,
                    profile.createClientId(random),
                    router.isSecure());
            if (!profile.sendsRetryCount()) {
                newConnection.omitRetryCount();
            }
            connections.put(profile, newConnection);
        }
        javaProfile = JAVA_PROFILES.get(clientIndex % JAVA_PROFILES.size());
        connection = getConnection(javaProfile);
        directories.add("/shared/" + clientIndex);
        largeFile = "/shared/" + clientIndex + "/large-file";
    }

    /** Creates the directories that all clients use. A superuser calls it before the first round. */
    public void prepare() throws IOException {
        createDirectory("/shared", 0777);
        createDirectory("/large", 0777);
    }

    /** Makes each kind of call about once, on a new connection. */
    public void runRound() throws IOException {
        if (roundCount++ == 0) {
            writeFile(largeFile, LARGE_FILE_BLOCK_COUNT, javaProfile);
        }
        WarmUpProfile profile = drawProfile();
        // A change would reveal an ambiguous client as Java.
        WarmUpProfile writer = profile == WarmUpProfile.JAVA_OR_RUST ? javaProfile : profile;
        connection = getConnection(writer);
        String parent = drawElement(directories);
        String directory = drawPath(countComponents(parent) < MAX_DEPTH ? parent : directories.getFirst());
        createDirectory(directory, 0755);
        String file = drawPath(random.nextBoolean() ? directory : drawElement(directories));
        writeFile(file, isRare() ? 1 + random.nextInt(MAX_BLOCK_COUNT) : 1, writer);
        setPermission(file);
        if (isRare()) {
            setTimes(file);
        }
        String target = drawPath(random.nextBoolean() ? getParent(file) : drawElement(directories));
        renameFile(file, target);
        files.add(target);
        connection = getConnection(profile);
        readFiles(profile);
        connection = getConnection(javaProfile);
        if (random.nextInt(BURST_CALL_COUNT) == 0) {
            openInBurst(isRare() ? largeFile : target);
        }
        if (random.nextInt(4) == 0) {
            // Over the default number of rounds, this directory outgrows a page of a listing.
            createDirectory(drawPath("/large"), 0755);
        }
        if (random.nextBoolean()) {
            directories.add(directory);
        }
        if (random.nextBoolean()) {
            deleteFile(files.remove(random.nextInt(files.size())));
        }
        MessageLite renewal = RenewLeaseRequestProto.newBuilder()
                .setClientName(getWriterName(javaProfile))
                .build();
        if (isRare()) {
            connection.call("renewLease", renewal);
            connection.call("getServerDefaults", GetServerDefaultsRequestProto.getDefaultInstance());
            connection.disconnect();
        } else {
            connection.abandonCall("renewLease", renewal);
        }
    }

    @Override
    public void close() throws IOException {
        for (WarmUpConnection each : connections.values()) {
            each.close();
        }
    }

    private void openInBurst(String path) throws IOException {
        for (int index = 0; index < BURST_CALL_COUNT; index++) {
            connection.sendCall(
                    "getBlockLocations", createOpenRequest(path, 0, GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH));
        }
        for (int index = 0; index < BURST_CALL_COUNT; index++) {
            connection.discardResponse();
        }
    }

    private WarmUpConnection getConnection(WarmUpProfile profile) {
        return Objects.requireNonNull(connections.get(profile));
    }

    private String getWriterName(WarmUpProfile profile) {
        return profile.getWriterPrefix() + writerSuffix;
    }

    private WarmUpProfile drawProfile() {
        return switch (random.nextInt(8)) {
            case 0 -> WarmUpProfile.GO;
            case 1 -> WarmUpProfile.RUST;
            case 2 -> WarmUpProfile.JAVA_OR_RUST;
            default -> javaProfile;
        };
    }

    /** Go and Rust get a file's status first. Go then asks for exactly its length, and Rust for the greatest. */
    private void readFile(String path, WarmUpProfile profile) throws IOException {
        if (profile == javaProfile) {
            openFile(path);
            return;
        }
        long length = GetFileInfoResponseProto.parseFrom(connection.call(
                        "getFileInfo",
                        GetFileInfoRequestProto.newBuilder().setSrc(path).build()))
                .getFs()
                .getLength();
        connection.call(
                "getBlockLocations", createOpenRequest(path, 0, profile == WarmUpProfile.GO ? length : Long.MAX_VALUE));
    }

    private void readFiles(WarmUpProfile profile) throws IOException {
        readFile(drawElement(files), profile);
        readFile(isRare() ? largeFile : drawElement(files), profile);
        String statPath = isRare() ? drawPath(drawElement(directories)) : drawElement(files);
        connection.call(
                "getFileInfo",
                GetFileInfoRequestProto.newBuilder()
                        .setSrc(isRare() ? getParent(statPath) : statPath)
                        .build());
        connection.call(
                "getListing",
                GetListingRequestProto.newBuilder()
                        .setSrc(random.nextInt(256) == 0 ? "/large" : getParent(drawElement(files)))
                        .setStartAfter(isRare() ? ByteString.copyFromUtf8(drawName()) : ByteString.EMPTY)
                        .setNeedLocation(isRare())
                        .build());
        if (isRare()) {
            connection.call(
                    "getContentSummary",
                    GetContentSummaryRequestProto.newBuilder()
                            .setPath(drawElement(files))
                            .build());
            try {
                readFile(drawPath(drawElement(directories)), profile);
            } catch (WarmUpConnection.RemoteFailure _) {
                // The file does not exist, which exercises the path of errors.
            }
        }
    }

    private void openFile(String path) throws IOException {
        long offset = isRare() ? ScratchServer.BLOCK_LENGTH : 0;
        // Most files have one block, and a stream's range beyond the end is refused.
        boolean fromStream = !isRare() && offset == 0;
        long prefetchLength = javaProfile != WarmUpProfile.CONFIGURED_JAVA && random.nextBoolean()
                ? DEFAULT_PREFETCH_LENGTH
                : GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH;
        connection.call(
                "getBlockLocations", createOpenRequest(path, offset, fromStream ? prefetchLength : Long.MAX_VALUE));
    }

    private static MessageLite createOpenRequest(String path, long offset, long length) {
        return GetBlockLocationsRequestProto.newBuilder()
                .setSrc(path)
                .setOffset(offset)
                .setLength(length)
                .build();
    }

    private void writeFile(String path, int blockCount, WarmUpProfile writer) throws IOException {
        String clientName = getWriterName(writer);
        CreateRequestProto.Builder create = CreateRequestProto.newBuilder()
                .setSrc(path)
                .setMasked(encodePermission(0644))
                .setClientName(clientName)
                .setCreateFlag(
                        CreateFlagProto.CREATE_VALUE | (random.nextBoolean() ? CreateFlagProto.OVERWRITE_VALUE : 0))
                .setCreateParent(writer != WarmUpProfile.GO)
                .setReplication(isRare() ? 1 + random.nextInt(2) : 3)
                .setBlockSize(ScratchServer.BLOCK_LENGTH * (blockCount == 1 ? 2 : 1));
        if (writer == javaProfile) {
            create.addCryptoProtocolVersion(CryptoProtocolVersionProto.ENCRYPTION_ZONES);
        }
        if (random.nextBoolean()) {
            create.setUnmasked(encodePermission(0666));
        }
        long fileId = CreateResponseProto.parseFrom(sendChange("create", create.build()))
                .getFs()
                .getFileId();
        AddBlockRequestProto.Builder addition = AddBlockRequestProto.newBuilder()
                .setSrc(path)
                .setClientName(clientName)
                .setFileId(fileId);
        for (int index = 0; index < blockCount; index++) {
            ExtendedBlockProto block = AddBlockResponseProto.parseFrom(sendChange("addBlock", addition.build()))
                    .getBlock()
                    .getB();
            addition.setPrevious(block.toBuilder().setNumBytes(ScratchServer.BLOCK_LENGTH));
            if (writer == WarmUpProfile.GO && random.nextBoolean()) {
                // Go makes this call at the end of a full block, and ignores the new stamp.
                sendChange(
                        "updateBlockForPipeline",
                        UpdateBlockForPipelineRequestProto.newBuilder()
                                .setBlock(addition.getPrevious())
                                .setClientName(clientName)
                                .build());
            }
        }
        if (isRare() && isJavaConnection()) {
            sendChange(
                    "fsync",
                    FsyncRequestProto.newBuilder()
                            .setSrc(path)
                            .setClient(clientName)
                            .setFileId(fileId)
                            .setLastBlockLength(random.nextBoolean() ? -1 : ScratchServer.BLOCK_LENGTH)
                            .build());
            openFile(path);
        }
        sendChange(
                "complete",
                CompleteRequestProto.newBuilder()
                        .setSrc(path)
                        .setClientName(clientName)
                        .setLast(addition.getPrevious())
                        .setFileId(fileId)
                        .build());
    }

    private void createDirectory(String path, int mode) throws IOException {
        sendChange(
                "mkdirs",
                MkdirsRequestProto.newBuilder()
                        .setSrc(path)
                        .setMasked(encodePermission(mode))
                        .setCreateParent(files.isEmpty() || random.nextBoolean())
                        .build());
    }

    private void setPermission(String path) throws IOException {
        sendChange(
                "setPermission",
                SetPermissionRequestProto.newBuilder()
                        .setSrc(path)
                        .setPermission(encodePermission(random.nextBoolean() ? 0640 : 0644))
                        .build());
    }

    /** Protobuf's decoder has a branch for each length of a number. */
    private void setTimes(String path) throws IOException {
        sendChange(
                "setTimes",
                SetTimesRequestProto.newBuilder()
                        .setSrc(path)
                        .setMtime(1L << random.nextInt(Long.SIZE - 1))
                        .setAtime(-1)
                        .build());
    }

    private void renameFile(String source, String target) throws IOException {
        if (isRare() && isJavaConnection()) {
            sendChange(
                    "rename",
                    RenameRequestProto.newBuilder()
                            .setSrc(source)
                            .setDst(target)
                            .build());
            return;
        }
        Rename2RequestProto.Builder rename =
                Rename2RequestProto.newBuilder().setSrc(source).setDst(target).setOverwriteDest(random.nextBoolean());
        sendChange("rename2", (random.nextBoolean() ? rename.setMoveToTrash(false) : rename).build());
    }

    private void deleteFile(String path) throws IOException {
        sendChange(
                "delete",
                DeleteRequestProto.newBuilder()
                        .setSrc(path)
                        .setRecursive(random.nextBoolean())
                        .build());
    }

    private CodedInputStream sendChange(String methodName, MessageLite request) throws IOException {
        CodedInputStream response = connection.call(methodName, request);
        return isRare() && isJavaConnection() ? connection.repeatCall(methodName, request) : response;
    }

    private boolean isJavaConnection() {
        return connection.equals(getConnection(javaProfile));
    }

    private boolean isRare() {
        return random.nextInt(16) == 0;
    }

    /** Prefers the first elements, so that some directories grow large. */
    private String drawElement(List<String> elements) {
        return elements.get(random.nextInt(1 + random.nextInt(elements.size())));
    }

    private String drawPath(String parent) {
        return parent + "/" + drawName();
    }

    private String drawName() {
        String suffix = Long.toString(random.nextLong(Long.MAX_VALUE), Character.MAX_RADIX);
        return "n".repeat(random.nextBoolean() ? 0 : random.nextInt(MAX_NAME_LENGTH - suffix.length())) + suffix;
    }

    private static String getParent(String path) {
        return path.substring(0, path.lastIndexOf('/'));
    }

    private static long countComponents(String path) {
        return path.chars().filter(character -> character == '/').count();
    }

    private static FsPermissionProto encodePermission(int mode) {
        return FsPermissionProto.newBuilder().setPerm(mode).build();
    }
}
