package org.keelfs.hdfs.transfer;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.keelfs.metadata.api.ClientProfile;

/**
 * What the writer of a pipeline does when a member leaves it.
 *
 * @param upstreamAddress the client's address on the first member
 */
record PipelineClient(OpWriteBlockProto request, InetAddress upstreamAddress, InetAddress localAddress) {
    /** Returns false for the Go client, whose write fails at the first error, and so is better off waiting. */
    boolean canRecover() {
        return ClientProfile.identifyDataClient(request.getHeader().getClientName())
                .canRecoverPipeline();
    }

    /**
     * Returns whether the request has the form that HBase's write-ahead log uses. That client opens a pipeline of one to each
     * member of a new block, and waits for the acks of all of them.
     */
    boolean isFanOutWriter() {
        return request.getStage() == BlockConstructionStage.PIPELINE_SETUP_CREATE
                && request.getPipelineSize() == 1
                && request.getCachingStrategy().getDropBehind();
    }

    /** Returns whether the request replaces a pipeline that has failed. */
    boolean isRecovering() {
        return request.getStage() != BlockConstructionStage.PIPELINE_SETUP_CREATE
                && request.getStage() != BlockConstructionStage.PIPELINE_SETUP_APPEND;
    }

    /**
     * Returns the status with which to report that the member at {@code memberIndex} is stopping. After OOB_RESTART, Hadoop's
     * client neither counts the recovery toward its limit of five per packet, nor excludes the node for good. But it sleeps
     * for 4 s or more if that member is on its own machine or is the only one. That is worth it only if the write could
     * otherwise fail.
     */
    Status getRestartStatus(int memberIndex, boolean hasSentData) {
        if (request.hasSource() || request.getTargetsCount() == 0 || (isRecovering() && !hasSentData)) {
            return Status.OOB_RESTART;
        }
        return isLocal(memberIndex) ? Status.ERROR : Status.OOB_RESTART;
    }

    private boolean isLocal(int memberIndex) {
        return upstreamAddress.isLoopbackAddress()
                || (memberIndex == 0
                        ? upstreamAddress.equals(localAddress)
                        : upstreamAddress.equals(new InetSocketAddress(
                                        request.getTargets(memberIndex - 1)
                                                .getId()
                                                .getIpAddr(),
                                        0)
                                .getAddress()));
    }
}
