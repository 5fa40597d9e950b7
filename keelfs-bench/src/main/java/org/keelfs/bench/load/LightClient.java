package org.keelfs.bench.load;

import static org.keelfs.bench.load.WrongAnswerException.checkEqual;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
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
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.MkdirsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.Rename2RequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetPermissionRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.CryptoProtocolVersionProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DirectoryListingProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlocksProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.CodedInputStream;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.keelfs.bench.dataset.Dataset;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.fleet.FleetSpec;
import org.keelfs.bench.fleet.ReplicaReceipts;
import org.keelfs.bench.load.ClientFiles.Change;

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
            AnswerChecker checker,
            Workload workload,
            LoadRecorder recorder,
            ReplicaReceipts receipts) {}

    private interface Step {
        /** Checks a response, and returns whether the operation has ended. */
        boolean handleResponse(CodedInputStream input) throws IOException;
    }

    private final Context context;
    private final Dataset dataset;
    private final String clientName;
    private final ClientFiles files;
    private final RpcChannel channel;
    private int operationCount;

    LightClient(Context context, int clientIndex) {
        this.context = context;
        dataset = context.checker().getDataset();
        clientName = "DFSClient_" + context.spec().name() + "_" + clientIndex;
        files = new ClientFiles(context.spec().name(), clientIndex);
        channel = new RpcChannel(context.eventLoop(), context.spec().activePort());
    }

    ClientFiles getFiles() {
        return files;
    }

    /** Returns the number of operations that have started and not ended. */
    int getOperationCount() {
        return operationCount;
    }

    void startOperation(OperationKind kind, long dueNanos) {
        operationCount++;
        Workload workload = context.workload();
        switch (kind) {
            case OPEN -> new Operation(kind, dueNanos).openFile(workload.drawFile());
            case STAT -> new Operation(kind, dueNanos).statFile(workload.drawFile());
            case LIST -> new Operation(kind, dueNanos).listDirectory(workload.drawListedDirectory());
            default -> {
                Change change = files.planChange(kind, workload);
                new Operation(change.kind(), dueNanos).applyChange(change);
            }
        }
    }

    private static FsPermissionProto encodePermission(short permission) {
        return FsPermissionProto.newBuilder().setPerm(permission).build();
    }

    /** The calls of one operation. The first is timed from the due time, and each later one from the previous answer. */
    private final class Operation implements RpcChannel.ResponseHandler {
        private final OperationKind kind;
        private final long dueNanos;
        private long callDueNanos;
        private Step step = _ -> true;

        Operation(OperationKind kind, long dueNanos) {
            this.kind = kind;
            this.dueNanos = dueNanos;
            callDueNanos = dueNanos;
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
            }
            if (ended) {
                operationCount--;
                context.recorder().recordOperation(kind, nowNanos - dueNanos);
            }
        }

        @Override
        public void onFailure(Exception failure) {
            operationCount--;
            context.recorder().recordProblem(kind.name(), failure);
        }

        void openFile(int file) {
            GetBlockLocationsRequestProto request = GetBlockLocationsRequestProto.newBuilder()
                    .setSrc(dataset.getFilePath(file))
                    .setOffset(0)
                    .setLength((long) PREFETCH_BLOCK_COUNT * dataset.getSpec().blockSize())
                    .build();
            sendCall("getBlockLocations", request, input -> {
                checkBlocks(
                        file, GetBlockLocationsResponseProto.parseFrom(input).getLocations());
                return true;
            });
        }

        void statFile(int file) {
            GetFileInfoRequestProto request = GetFileInfoRequestProto.newBuilder()
                    .setSrc(dataset.getFilePath(file))
                    .build();
            sendCall("getFileInfo", request, input -> {
                HdfsFileStatusProto status =
                        GetFileInfoResponseProto.parseFrom(input).getFs();
                context.checker()
                        .checkStatus(
                                file, status.getLength(), status.getBlockReplication(), status.getModificationTime());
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
                GetListingResponseProto response = GetListingResponseProto.parseFrom(input);
                checkEqual("existence", true, response.hasDirList());
                DirectoryListingProto listing = response.getDirList();
                List<HdfsFileStatusProto> entries = listing.getPartialListingList();
                context.checker()
                        .checkListing(
                                directory,
                                entries.size(),
                                listing.getRemainingEntries() > 0,
                                index -> entries.get(index).getPath().toStringUtf8(),
                                index -> entries.get(index).getLength());
                return true;
            });
        }

        void applyChange(Change change) {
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

        private void checkBlocks(int file, LocatedBlocksProto blocks) {
            checkEqual("file length", dataset.getFileLength(file), blocks.getFileLength());
            int expectedCount = Math.min(PREFETCH_BLOCK_COUNT, dataset.getBlockCount(file));
            checkEqual("block count", expectedCount, Math.min(expectedCount, blocks.getBlocksCount()));
            for (int position = 0; position < blocks.getBlocksCount(); position++) {
                LocatedBlockProto located = blocks.getBlocks(position);
                ExtendedBlockProto block = located.getB();
                context.checker()
                        .checkBlock(
                                file,
                                position,
                                block.getBlockId(),
                                block.getGenerationStamp(),
                                block.getNumBytes(),
                                located.getLocsCount());
                for (DatanodeInfoProto location : located.getLocsList()) {
                    context.checker()
                            .checkLocation(file, position, location.getId().getXferPort());
                }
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
                addBlock(change, CreateResponseProto.parseFrom(input).getFs().getFileId());
                return false;
            });
        }

        private void addBlock(Change change, long fileId) {
            AddBlockRequestProto request = AddBlockRequestProto.newBuilder()
                    .setSrc(change.result().path())
                    .setClientName(clientName)
                    .setFileId(fileId)
                    .build();
            sendCall("addBlock", request, input -> {
                LocatedBlockProto located =
                        AddBlockResponseProto.parseFrom(input).getBlock();
                checkEqual("pipeline length", ClientFiles.REPLICATION, located.getLocsCount());
                ExtendedBlockProto block = located.getB().toBuilder()
                        .setNumBytes(ClientFiles.FILE_LENGTH)
                        .build();
                for (DatanodeInfoProto location : located.getLocsList()) {
                    int nodeIndex = FleetSpec.getNodeIndex(
                            context.spec().fleet().firstPort(), location.getId().getXferPort());
                    context.receipts()
                            .addReplica(
                                    nodeIndex, block.getBlockId(), block.getGenerationStamp(), ClientFiles.FILE_LENGTH);
                }
                completeFile(change, fileId, block);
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
                    return finishChange(change, true);
                }
                context.eventLoop()
                        .schedule(
                                () -> channel.sendCall("complete", request, this),
                                COMPLETE_RETRY_MILLIS,
                                TimeUnit.MILLISECONDS);
                return false;
            });
        }

        private boolean finishChange(Change change, boolean result) {
            checkEqual("result", true, result);
            files.recordSuccess(change);
            return true;
        }

        private void sendCall(String methodName, MessageLite request, Step nextStep) {
            step = nextStep;
            channel.sendCall(methodName, request, this);
        }
    }
}
