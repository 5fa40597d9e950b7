package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpTransferBlockProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.NodeLocation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Extends the shorter replicas of an open block whose members have all restarted. Bytes that only one member has may have been
 * acknowledged, so a reader must get them; and after the transfer no recovery can drop them. Thread-safe.
 */
final class TailTransfers {
    private static final Logger LOG = LoggerFactory.getLogger(TailTransfers.class);
    private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(1);
    private static final int MAX_RUNNING_COUNT = 32;

    private final BlockTokens tokens;
    private final Executor threads =
            Executors.newFixedThreadPool(MAX_RUNNING_COUNT, Thread.ofVirtual().factory());
    private final Map<Long, CompletableFuture<?>> transfersByBlockId = new ConcurrentHashMap<>();

    TailTransfers(BlockTokens tokens) {
        this.tokens = tokens;
    }

    /** Starts or joins the transfers of {@code block}, whose nodes gave {@code answers}. The result does not imply success. */
    CompletableFuture<?> extendReplicas(LocatedBlock block, List<MemberLength> answers) {
        long blockId = block.block().blockId();
        CompletableFuture<?> transfers = transfersByBlockId.computeIfAbsent(
                blockId, _ -> CompletableFuture.runAsync(() -> runTransfers(block, answers), threads));
        var _ = transfers.whenComplete((_, _) -> transfersByBlockId.remove(blockId, transfers));
        return transfers;
    }

    private void runTransfers(LocatedBlock block, List<MemberLength> answers) {
        MemberLength longest = Collections.max(answers, Comparator.comparingLong(MemberLength::length));
        NodeLocation source = block.nodes().get(answers.indexOf(longest));
        BlockVersion version =
                new BlockVersion(block.block().blockId(), block.block().generation(), longest.length());
        for (int index = 0; index < answers.size(); index++) {
            MemberLength answer = answers.get(index);
            if (answer.kind() == MemberLength.Kind.STORED && answer.length() < longest.length()) {
                transferReplica(version, source, block.nodes().get(index));
            }
        }
    }

    private void transferReplica(BlockVersion block, NodeLocation source, NodeLocation target) {
        try {
            BlockOpResponseProto response = DataPortClient.sendRequest(
                    source, WireFormat.encodeRequest(WireFormat.TRANSFER_BLOCK, createRequest(block, target)), (int)
                            TRANSFER_TIMEOUT.toMillis());
            LOG.info(
                    "The transfer of open {} from {} to {} ended with {} {}",
                    block,
                    source.name(),
                    target.name(),
                    response.getStatus(),
                    response.getMessage());
        } catch (IOException e) {
            LOG.warn("Cannot transfer open {} from {} to {}: {}", block, source.name(), target.name(), e.toString());
        }
    }

    private OpTransferBlockProto createRequest(BlockVersion block, NodeLocation target) {
        OpTransferBlockProto.Builder request = OpTransferBlockProto.newBuilder();
        var header = request.getHeaderBuilder().setClientName("").getBaseHeaderBuilder();
        header.getBlockBuilder()
                .setPoolId("")
                .setBlockId(block.blockId())
                .setGenerationStamp(block.generation())
                .setNumBytes(block.length());
        header.getTokenBuilder()
                .setIdentifier(
                        ByteString.copyFrom(tokens.issueWriteToken(block.blockId(), block.generation(), 1, null)))
                .setPassword(ByteString.EMPTY)
                .setKind("")
                .setService("");
        request.addTargetsBuilder()
                .getIdBuilder()
                .setIpAddr(target.host())
                .setHostName(target.host())
                .setDatanodeUuid(target.name())
                .setXferPort(target.transferPort())
                .setInfoPort(0)
                .setIpcPort(target.rpcPort());
        return request.build();
    }
}
