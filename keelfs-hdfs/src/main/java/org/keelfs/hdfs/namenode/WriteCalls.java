package org.keelfs.hdfs.namenode;

import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AbandonBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AppendRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AppendResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateFlagProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.FsyncRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetAdditionalDatanodeRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetAdditionalDatanodeResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RecoverLeaseRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RecoverLeaseResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenewLeaseRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ReportBadBlocksRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.TruncateRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.TruncateResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.UpdateBlockForPipelineRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.UpdateBlockForPipelineResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.UpdatePipelineRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.keelfs.hdfs.rpc.MessageWriter;
import org.keelfs.metadata.api.AppendResult;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientRequest;

/** The calls of ClientNamenodeProtocol that open, write, recover and close a file. */
final class WriteCalls {
    private final CallRouter router;
    private final ResultEncoder encoder;

    WriteCalls(CallRouter router, ResultEncoder encoder) {
        this.router = router;
        this.encoder = encoder;
    }

    void addMethods() {
        addFileMethods();
        addBlockMethods();
        addRecoveryMethods();
    }

    private void addFileMethods() {
        router.addFieldMethod(
                "create",
                CreateRequestProto.parser(),
                WriteCalls::decodeCreate,
                (output, status) -> encoder.writeStatus(output, CreateResponseProto.FS_FIELD_NUMBER, status));
        router.addFieldMethod(
                "append",
                AppendRequestProto.parser(),
                request -> new ClientRequest.Append(
                        request.getSrc(),
                        request.getClientName(),
                        (request.getFlag() & CreateFlagProto.NEW_BLOCK_VALUE) != 0),
                this::writeAppend);
        router.addVoidMethod(
                "fsync",
                FsyncRequestProto.parser(),
                request -> new ClientRequest.Fsync(
                        request.getSrc(), request.getFileId(), request.getClient(), request.getLastBlockLength()));
        router.addMethod(
                "complete",
                CompleteRequestProto.parser(),
                request -> new ClientRequest.Complete(
                        request.getSrc(),
                        request.getFileId(),
                        request.getClientName(),
                        request.hasLast() ? decodeBlock(request.getLast()) : null),
                result -> CompleteResponseProto.newBuilder().setResult(result).build());
        router.addMethod(
                "truncate",
                TruncateRequestProto.parser(),
                request ->
                        new ClientRequest.Truncate(request.getSrc(), request.getNewLength(), request.getClientName()),
                result -> TruncateResponseProto.newBuilder().setResult(result).build());
        router.addVoidMethod(
                "renewLease",
                RenewLeaseRequestProto.parser(),
                request -> new ClientRequest.RenewLease(request.getClientName()));
    }

    private void addBlockMethods() {
        router.addFieldMethod(
                "addBlock",
                AddBlockRequestProto.parser(),
                request -> new ClientRequest.AddBlock(
                        request.getSrc(),
                        request.getFileId(),
                        request.getClientName(),
                        request.hasPrevious() ? decodeBlock(request.getPrevious()) : null,
                        decodeNodeNames(request.getExcludeNodesList())),
                (output, block) -> encoder.writeBlock(output, AddBlockResponseProto.BLOCK_FIELD_NUMBER, block));
        router.addVoidMethod(
                "abandonBlock",
                AbandonBlockRequestProto.parser(),
                request -> new ClientRequest.AbandonBlock(
                        request.getSrc(), request.getFileId(), request.getHolder(), decodeBlock(request.getB())));
        router.addVoidMethod(
                "reportBadBlocks",
                ReportBadBlocksRequestProto.parser(),
                request -> new ClientRequest.ReportBadBlocks(request.getBlocksList().stream()
                        .map(block -> new ClientRequest.ReportBadBlocks.BadBlock(
                                decodeBlock(block.getB()), decodeNodeNames(block.getLocsList())))
                        .toList()));
    }

    private void addRecoveryMethods() {
        router.addFieldMethod(
                "getAdditionalDatanode",
                GetAdditionalDatanodeRequestProto.parser(),
                request -> new ClientRequest.GetAdditionalNodes(
                        request.getSrc(),
                        request.getFileId(),
                        request.getClientName(),
                        decodeBlock(request.getBlk()),
                        decodeNodeNames(request.getExistingsList()),
                        decodeNodeNames(request.getExcludesList()),
                        request.getNumAdditionalNodes()),
                (output, block) ->
                        encoder.writeBlock(output, GetAdditionalDatanodeResponseProto.BLOCK_FIELD_NUMBER, block));
        router.addFieldMethod(
                "updateBlockForPipeline",
                UpdateBlockForPipelineRequestProto.parser(),
                request -> new ClientRequest.UpdateBlockForPipeline(
                        request.getClientName(), decodeBlock(request.getBlock())),
                (output, block) ->
                        encoder.writeBlock(output, UpdateBlockForPipelineResponseProto.BLOCK_FIELD_NUMBER, block));
        router.addVoidMethod(
                "updatePipeline",
                UpdatePipelineRequestProto.parser(),
                request -> new ClientRequest.UpdatePipeline(
                        request.getClientName(),
                        decodeBlock(request.getOldBlock()),
                        decodeBlock(request.getNewBlock()),
                        request.getNewNodesList().stream()
                                .map(DatanodeIDProto::getDatanodeUuid)
                                .toList()));
        router.addMethod(
                "recoverLease",
                RecoverLeaseRequestProto.parser(),
                request -> new ClientRequest.RecoverLease(request.getSrc(), request.getClientName()),
                closed ->
                        RecoverLeaseResponseProto.newBuilder().setResult(closed).build());
    }

    private static ClientRequest.Create decodeCreate(CreateRequestProto request) {
        if (!request.getEcPolicyName().isEmpty()) {
            throw new IllegalArgumentException(
                    "KeelFS does not support erasure coding, got policy " + request.getEcPolicyName());
        }
        return new ClientRequest.Create(
                request.getSrc(),
                request.getMasked().getPerm(),
                (request.hasUnmasked() ? request.getUnmasked() : request.getMasked()).getPerm(),
                request.getClientName(),
                (request.getCreateFlag() & CreateFlagProto.CREATE_VALUE) != 0,
                (request.getCreateFlag() & CreateFlagProto.OVERWRITE_VALUE) != 0,
                request.getCreateParent(),
                request.getReplication(),
                request.getBlockSize());
    }

    private void writeAppend(MessageWriter output, AppendResult result) {
        if (result.lastBlock() != null) {
            encoder.writeBlock(output, AppendResponseProto.BLOCK_FIELD_NUMBER, result.lastBlock());
        }
        encoder.writeStatus(output, AppendResponseProto.STAT_FIELD_NUMBER, result.status());
    }

    private static BlockVersion decodeBlock(ExtendedBlockProto block) {
        return new BlockVersion(block.getBlockId(), block.getGenerationStamp(), block.getNumBytes());
    }

    private static List<String> decodeNodeNames(List<DatanodeInfoProto> nodes) {
        return nodes.stream().map(node -> node.getId().getDatanodeUuid()).toList();
    }
}
