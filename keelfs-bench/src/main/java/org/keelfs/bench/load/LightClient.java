package org.keelfs.bench.load;

import static org.keelfs.bench.load.WrongAnswerException.checkEqual;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AbandonBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateFlagProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.Rename2RequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetPermissionRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.CryptoProtocolVersionProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlocksProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.CodedInputStream;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.dataset.Dataset;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.fleet.FleetSpec;
import org.keelfs.bench.fleet.ReplicaInjector;
import org.keelfs.bench.load.ClientFiles.Change;
import org.keelfs.bench.load.ClientFiles.Entry;

/** Performs checked operations asynchronously on one connection, with the calls that the Hadoop client would make. */
final class LightClient {
    /** The Hadoop client asks for ten blocks when it opens a file. */
    private static final int PREFETCH_BLOCK_COUNT = 10;

    /** HDFS refuses to complete a file before its replicas are reported. The Hadoop client would wait 400 ms. */
    private static final long COMPLETE_RETRY_MILLIS = 2;

    /** What the clients of one event loop share. */
    record Context(
            LoadSpec spec,
            EventLoop eventLoop,
            RetryPolicy retryPolicy,
            int concurrency,
            AnswerChecker checker,
            Workload workload,
            LoadRecorder recorder,
            Queue<ChangedFile> changedFiles,
            ReplicaInjector replicaInjector) {}

    /**
     * A file whose change has just been acknowledged. The next open or stat of any client on the event loop goes to it, and
     * until then its owner does not change it again.
     */
    record ChangedFile(ClientFiles owner, Entry entry) {
        void returnToOwner() {
            owner.getFiles().add(entry);
        }
    }

    private interface Step {
        /** Checks a response, and returns whether the operation has ended. */
        boolean handleResponse(CodedInputStream input) throws IOException;
    }

    private final Context context;
    private final int clientIndex;
    private final Dataset dataset;
    private final String clientName;
    private final long prefetchBytes;
    private final ClientFiles files;
    private final RpcClient rpcClient;
    private final OperationQueue reads;
    private final OperationQueue changes;

    LightClient(Context context, int clientIndex) {
        this.context = context;
        this.clientIndex = clientIndex;
        dataset = context.checker().getDataset();
        clientName = "DFSClient_" + context.spec().name() + "_" + clientIndex;
        prefetchBytes = Long.parseLong(context.spec()
                .clientSettings()
                .getOrDefault(
                        "dfs.client.read.prefetch.size",
                        Long.toString((long) PREFETCH_BLOCK_COUNT * DatasetSpec.DEFAULT_BLOCK_SIZE)));
        files = new ClientFiles(context.spec().name(), clientIndex);
        rpcClient = new RpcClient(
                context.eventLoop(),
                context.retryPolicy()
                        .withServers(context.spec()
                                .machineSettings()
                                .get(context.spec().getMachineIndex(clientIndex))));
        reads = new OperationQueue(context.concurrency());
        changes = new OperationQueue(context.concurrency());
    }

    void addOperation(OperationKind kind, long dueNanos) {
        Workload workload = context.workload();
        Consumer<Operation> starter = switch (kind) {
            case OPEN -> operation -> operation.openFile(workload.drawFile());
            case OPEN_LARGE -> operation -> operation.locateBlocks(workload.drawLargeFile(), 0);
            case STAT -> operation -> operation.statFile(workload.drawFile());
            case LIST -> operation -> operation.listDirectory(workload.drawListedDirectory());
            default -> operation -> operation.applyChange(files.planChange(kind, workload));
        };
        getQueue(kind).add(new Operation(kind, dueNanos, starter));
    }

    /** Starts to check every acknowledged change, and returns the block ids of the files that must exist. */
    List<Long> startVerification() {
        context.changedFiles().forEach(ChangedFile::returnToOwner);
        context.changedFiles().clear();
        for (Entry file : files.getFiles()) {
            addVerification(file.path(), response -> checkWrittenFile(file, response));
        }
        files.getDirectoryPaths()
                .forEach(path -> addVerification(path, response -> checkEqual("existence", true, response.hasFs())));
        files.getAbsentPaths()
                .forEach(path -> addVerification(path, response -> checkEqual("existence", false, response.hasFs())));
        return files.getFiles().stream().map(Entry::contentKey).toList();
    }

    void discardWaitingOperations() {
        reads.discardWaitingTasks();
        changes.discardWaitingTasks();
    }

    boolean hasCompleted(long dueNanos) {
        return reads.hasCompleted(dueNanos) && changes.hasCompleted(dueNanos);
    }

    void recordUnfinishedAges(Histogram ages) {
        reads.recordAges(ages);
        changes.recordAges(ages);
    }

    void checkTimeout(long nowNanos) {
        rpcClient.checkTimeout(nowNanos);
    }

    private void addVerification(String path, Consumer<GetFileInfoResponseProto> check) {
        reads.add(new Operation(OperationKind.STAT, System.nanoTime(), operation -> operation.statPath(path, check)));
    }

    private static void checkWrittenFile(Entry file, GetFileInfoResponseProto response) {
        checkEqual("file length", ClientFiles.FILE_LENGTH, response.getFs().getLength());
        checkEqual(
                "permission",
                file.permission(),
                response.getFs().getPermission().getPerm());
    }

    private OperationQueue getQueue(OperationKind kind) {
        return kind.isChange() ? changes : reads;
    }

    private static FsPermissionProto encodePermission(short permission) {
        return FsPermissionProto.newBuilder().setPerm(permission).build();
    }

    /** The calls of one operation. The first is timed from the due time, and each later one from the previous answer. */
    private final class Operation implements OperationQueue.Task, RpcClient.ResponseHandler {
        private final long dueNanos;
        private final Consumer<Operation> starter;
        private OperationKind kind;
        private long callDueNanos;
        private int recordedCallCount;
        private int abandonedBlockCount;
        private Step step = _ -> true;
        private @Nullable ChangedFile borrowedFile;

        Operation(OperationKind kind, long dueNanos, Consumer<Operation> starter) {
            this.kind = kind;
            this.dueNanos = dueNanos;
            this.starter = starter;
            callDueNanos = dueNanos;
        }

        @Override
        public long getDueNanos() {
            return dueNanos;
        }

        @Override
        public void start() {
            starter.accept(this);
        }

        @Override
        public void onResponse(CodedInputStream input) throws IOException {
            long nowNanos = System.nanoTime();
            Step currentStep = step;
            boolean ended = currentStep.handleResponse(input);
            // A step that neither ends the operation nor starts another call repeats its own call.
            if (ended || step != currentStep) {
                context.recorder().recordCall(nowNanos - callDueNanos);
                callDueNanos = nowNanos;
                recordedCallCount++;
            }
            if (ended) {
                context.recorder().recordOperation(clientIndex, kind, nowNanos - dueNanos);
                finishOperation();
            }
        }

        @Override
        public void onFailure(Exception failure) {
            context.recorder().recordProblem(kind.name(), failure);
            finishOperation();
        }

        private void finishOperation() {
            if (borrowedFile != null) {
                borrowedFile.returnToOwner();
            }
            getQueue(kind).finish(this);
        }

        void openFile(int file) {
            ChangedFile changed = context.changedFiles().poll();
            if (changed == null) {
                locateBlocks(file, 0);
                return;
            }
            GetBlockLocationsRequestProto request = GetBlockLocationsRequestProto.newBuilder()
                    .setSrc(changed.entry().path())
                    .setOffset(0)
                    .setLength(prefetchBytes)
                    .build();
            borrowedFile = changed;
            sendCall("getBlockLocations", request, input -> {
                LocatedBlocksProto locations =
                        GetBlockLocationsResponseProto.parseFrom(input).getLocations();
                checkEqual("length of a changed file", ClientFiles.FILE_LENGTH, locations.getFileLength());
                checkEqual("block count of a changed file", 1, locations.getBlocksCount());
                checkEqual(
                        "block id of a changed file",
                        changed.entry().contentKey(),
                        locations.getBlocks(0).getB().getBlockId());
                return true;
            });
        }

        /** A client asks again from the first block for which a reply has no replica. */
        private void locateBlocks(int file, int firstPosition) {
            locateBlocks(file, firstPosition, System.nanoTime());
        }

        private void locateBlocks(int file, int firstPosition, long startNanos) {
            long blockSize = dataset.getSpec().blockSize();
            GetBlockLocationsRequestProto request = GetBlockLocationsRequestProto.newBuilder()
                    .setSrc(dataset.getFilePath(file))
                    .setOffset(firstPosition * blockSize)
                    .setLength(prefetchBytes)
                    .build();
            sendCall("getBlockLocations", request, input -> {
                int endPosition =
                        new ResponseChecker(context.checker(), input).checkBlockLocations(file, firstPosition);
                boolean complete = endPosition >= Math.min(PREFETCH_BLOCK_COUNT, dataset.getBlockCount(file));
                if (!complete) {
                    if (context.checker().expectsAbsentNodes()) {
                        context.checker().checkReportWait(startNanos);
                    }
                    locateBlocks(file, endPosition, startNanos);
                }
                return complete;
            });
        }

        void statFile(int file) {
            ChangedFile changed = context.changedFiles().poll();
            if (changed != null) {
                borrowedFile = changed;
                statPath(changed.entry().path(), response -> checkWrittenFile(changed.entry(), response));
                return;
            }
            statPath(dataset.getFilePath(file), response -> {
                HdfsFileStatusProto status = response.getFs();
                context.checker()
                        .checkStatus(
                                file, status.getLength(), status.getBlockReplication(), status.getModificationTime());
            });
        }

        void statPath(String path, Consumer<GetFileInfoResponseProto> check) {
            sendCall(
                    "getFileInfo",
                    GetFileInfoRequestProto.newBuilder().setSrc(path).build(),
                    input -> {
                        check.accept(GetFileInfoResponseProto.parseFrom(input));
                        return true;
                    });
        }

        void listDirectory(int directory) {
            GetListingRequestProto request = GetListingRequestProto.newBuilder()
                    .setSrc(dataset.getDirectories().getPath(directory))
                    .setStartAfter(ByteString.EMPTY)
                    .setNeedLocation(false)
                    .build();
            sendCall("getListing", request, input -> {
                new ResponseChecker(context.checker(), input).checkListing(directory);
                return true;
            });
        }

        void applyChange(Change change) {
            kind = change.kind();
            String path = change.source().path();
            switch (change.kind()) {
                case RENAME ->
                    sendCall(
                            "rename2",
                            Rename2RequestProto.newBuilder()
                                    .setSrc(path)
                                    .setDst(change.result().path())
                                    .setOverwriteDest(false)
                                    .build(),
                            _ -> finishChange(change, true));
                case DELETE ->
                    sendCall(
                            "delete",
                            DeleteRequestProto.newBuilder()
                                    .setSrc(path)
                                    .setRecursive(false)
                                    .build(),
                            input -> finishChange(
                                    change, DeleteResponseProto.parseFrom(input).getResult()));
                case MKDIR ->
                    sendCall(
                            "mkdirs",
                            MkdirsRequestProto.newBuilder()
                                    .setSrc(path)
                                    .setMasked(encodePermission(ClientFiles.DIRECTORY_PERMISSION))
                                    .setCreateParent(false)
                                    .build(),
                            input -> finishChange(
                                    change, MkdirsResponseProto.parseFrom(input).getResult()));
                case SET_PERMISSION ->
                    sendCall(
                            "setPermission",
                            SetPermissionRequestProto.newBuilder()
                                    .setSrc(path)
                                    .setPermission(
                                            encodePermission(change.result().permission()))
                                    .build(),
                            _ -> finishChange(change, true));
                default -> createFile(change);
            }
        }

        private void createFile(Change change) {
            CreateRequestProto request = CreateRequestProto.newBuilder()
                    .setSrc(change.result().path())
                    .setMasked(encodePermission(change.result().permission()))
                    .setClientName(clientName)
                    .setCreateFlag(CreateFlagProto.CREATE_VALUE)
                    .setCreateParent(true)
                    .setReplication(ClientFiles.REPLICATION)
                    .setBlockSize(DatasetSpec.DEFAULT_BLOCK_SIZE)
                    .addCryptoProtocolVersion(CryptoProtocolVersionProto.ENCRYPTION_ZONES)
                    .build();
            sendCall("create", request, input -> {
                addBlock(change, CreateResponseProto.parseFrom(input).getFs().getFileId(), List.of());
                return false;
            });
        }

        private void addBlock(Change change, long fileId, List<DatanodeInfoProto> excludedNodes) {
            AddBlockRequestProto request = AddBlockRequestProto.newBuilder()
                    .setSrc(change.result().path())
                    .setClientName(clientName)
                    .setFileId(fileId)
                    .addAllExcludeNodes(excludedNodes)
                    .build();
            sendCall("addBlock", request, input -> {
                LocatedBlockProto located =
                        AddBlockResponseProto.parseFrom(input).getBlock();
                checkEqual("pipeline length", ClientFiles.REPLICATION, located.getLocsCount());
                ExtendedBlockProto block = located.getB().toBuilder()
                        .setNumBytes(ClientFiles.FILE_LENGTH)
                        .build();
                CompletableFuture<?>[] acknowledgements = located.getLocsList().stream()
                        .map(location -> context.replicaInjector()
                                .addReplica(
                                        FleetSpec.getNodeIndex(
                                                context.spec().fleet().firstPort(),
                                                location.getId().getXferPort()),
                                        block.getBlockId(),
                                        block.getGenerationStamp(),
                                        ClientFiles.FILE_LENGTH))
                        .toArray(CompletableFuture[]::new);
                // The new step ends this call, although the next one waits for the replicas.
                step = _ -> {
                    throw new IOException("a response arrived while no call was outstanding");
                };
                var _ = CompletableFuture.allOf(acknowledgements).whenComplete((_, failure) -> {
                    if (failure == null) {
                        completeFile(change, fileId, block);
                        return;
                    }
                    List<DatanodeInfoProto> failedNodes = new ArrayList<>(excludedNodes);
                    for (int index = 0; index < acknowledgements.length; index++) {
                        if (acknowledgements[index].isCompletedExceptionally()) {
                            failedNodes.add(located.getLocs(index));
                        }
                    }
                    replaceBlock(change, fileId, located.getB(), failedNodes);
                });
                return false;
            });
        }

        /** Does what the Hadoop client does when the setup of a pipeline fails. */
        private void replaceBlock(
                Change change, long fileId, ExtendedBlockProto block, List<DatanodeInfoProto> excludedNodes) {
            AbandonBlockRequestProto request = AbandonBlockRequestProto.newBuilder()
                    .setB(block)
                    .setSrc(change.result().path())
                    .setHolder(clientName)
                    .setFileId(fileId)
                    .build();
            sendCall("abandonBlock", request, _ -> {
                abandonedBlockCount++;
                addBlock(change, fileId, excludedNodes);
                return false;
            });
        }

        private void completeFile(Change change, long fileId, ExtendedBlockProto block) {
            CompleteRequestProto request = CompleteRequestProto.newBuilder()
                    .setSrc(change.result().path())
                    .setClientName(clientName)
                    .setLast(block)
                    .setFileId(fileId)
                    .build();
            sendCall("complete", request, input -> {
                if (CompleteResponseProto.parseFrom(input).getResult()) {
                    checkEqual("calls recorded before complete", 2 + 2 * abandonedBlockCount, recordedCallCount);
                    // A light client writes no bytes, and the generated contents of a block depend on its id.
                    Entry file = new Entry(
                            change.result().path(),
                            block.getBlockId(),
                            change.result().permission());
                    return finishChange(new Change(kind, file, file), true);
                }
                context.eventLoop()
                        .schedule(
                                () -> rpcClient.sendCall("complete", request, this),
                                COMPLETE_RETRY_MILLIS,
                                TimeUnit.MILLISECONDS);
                return false;
            });
        }

        private boolean finishChange(Change change, boolean result) {
            checkEqual("result", true, result);
            files.recordSuccess(change);
            boolean leavesFile = change.kind() != OperationKind.DELETE && change.kind() != OperationKind.MKDIR;
            if (leavesFile && context.workload().getRandom().nextBoolean()) {
                context.changedFiles()
                        .add(new ChangedFile(files, files.getFiles().removeLast()));
            }
            return true;
        }

        private void sendCall(String methodName, MessageLite request, Step nextStep) {
            step = nextStep;
            rpcClient.sendCall(methodName, request, this);
        }
    }
}
