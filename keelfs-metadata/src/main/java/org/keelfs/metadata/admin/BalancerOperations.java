package org.keelfs.metadata.admin;

import com.google.protobuf.Empty;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.admin.proto.StartBalancerRequest;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.proto.BalancerPolicy;
import org.keelfs.metadata.proto.BalancerStatus;
import org.keelfs.metadata.replication.Balancer;
import org.keelfs.metadata.replication.ClusterView;

/** The operator calls of the balancer. Only the active server answers them. */
public record BalancerOperations(ClusterView cluster, EditLog editLog, Balancer balancer) {
    public static final AdminOperation<StartBalancerRequest, ActionResult> START =
            new AdminOperation<>("balancer-start", StartBalancerRequest.parser(), ActionResult.parser());
    public static final AdminOperation<Empty, ActionResult> STOP =
            new AdminOperation<>("balancer-stop", Empty.parser(), ActionResult.parser());
    public static final AdminOperation<Empty, BalancerStatus> STATUS =
            new AdminOperation<>("balancer-status", Empty.parser(), BalancerStatus.parser());

    public static final long MIN_BYTES_PER_SECOND = 100_000;

    void addHandlers(AdminHandlers handlers) {
        handlers.add(START, (operator, request, reply) -> reply.succeed(startBalancer(operator, request)))
                .add(STOP, (operator, _, reply) -> reply.succeed(stopBalancer(operator)))
                .add(STATUS, (_, _, reply) -> balancer.fetchStatus(reply::succeed));
    }

    private ActionResult startBalancer(Operator operator, StartBalancerRequest request) throws ClientException {
        if (!(request.getThresholdPercent() >= 0 && request.getThresholdPercent() <= 100)) {
            throw new ClientException(
                    ErrorKind.INVALID_ARGUMENT,
                    "the threshold must be from 0 to 100, got " + request.getThresholdPercent());
        }
        if (request.getBytesPerSecond() < MIN_BYTES_PER_SECOND) {
            throw new ClientException(
                    ErrorKind.INVALID_ARGUMENT,
                    "the bandwidth must be at least " + MIN_BYTES_PER_SECOND + " bytes, got "
                            + request.getBytesPerSecond());
        }
        balancer.setPolicy(
                BalancerPolicy.newBuilder()
                        .setRunning(true)
                        .setThresholdPercent(request.getThresholdPercent())
                        .setBytesPerSecond(request.getBytesPerSecond())
                        .build(),
                RepairOperations.createRecord(cluster, operator, "balancer start"));
        return RepairOperations.createResult("The balancer is running; see 'keelfs admin balancer status'");
    }

    private ActionResult stopBalancer(Operator operator) {
        if (balancer.getPolicy().getRunning()) {
            balancer.setPolicy(
                    balancer.getPolicy().toBuilder().setRunning(false).build(),
                    RepairOperations.createRecord(cluster, operator, "balancer stop"));
        }
        return RepairOperations.createResult("The balancer is stopped");
    }
}
