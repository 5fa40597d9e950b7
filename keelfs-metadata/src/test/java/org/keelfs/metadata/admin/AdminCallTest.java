package org.keelfs.metadata.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.member.MemberRegistry;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.admin.proto.FailoverRequest;
import org.keelfs.metadata.admin.proto.FsckReport;
import org.keelfs.metadata.admin.proto.FsckRequest;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.StatusRequest;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.sim.Simulation;

/** Operator calls from a client, over the simulated network, to the dispatchers of two servers. */
class AdminCallTest {
    private final Simulation simulation = new Simulation(1);
    private final List<Server> servers = new ArrayList<>();
    private AdminService client;

    /** A server whose journal rounds finish only while {@code committing} is set. */
    private final class Server implements EditLog {
        final NodeAddress address;
        final EventLoop applyLoop;
        final AdminDispatcher dispatcher;
        boolean active;
        boolean committing = true;
        boolean loseQuorumDuringAction;
        int actionCount;

        Server(String name) throws IOException {
            NodeRuntime runtime = simulation.getNode(name).start();
            address = simulation.getNode(name).getAddress();
            applyLoop = runtime.getEventLoop("apply");
            dispatcher = new AdminDispatcher(
                    applyLoop,
                    new AdminHandlers()
                            .add(
                                    AdminOperation.STATUS,
                                    (operator, request, reply) -> reply.succeed(ServerStatus.newBuilder()
                                            .setRole(active ? ServerStatus.Role.ACTIVE : ServerStatus.Role.STANDBY)
                                            .setBlockCount(95_000_000)
                                            .build())));
            AdminListener.listen(runtime, address, dispatcher);
        }

        void promote() {
            active = true;
            dispatcher.activate(this, new AdminHandlers().add(AdminOperation.FAILOVER, (operator, request, reply) -> {
                        actionCount++;
                        committing = !loseQuorumDuringAction;
                        reply.succeed(ActionResult.newBuilder()
                                .setSummary(operator.reason())
                                .build());
                    }));
        }

        @Override
        public void runWhenCommitted(Runnable action) {
            if (committing) {
                applyLoop.execute(action);
            }
        }

        @Override
        public long append(EditRecord.Builder record) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isOpen() {
            return active;
        }

        @Override
        public FeatureVersion getFeatureVersion() {
            return FeatureVersion.createNewest();
        }

        @Override
        public long getEpoch() {
            return 1;
        }

        @Override
        public long getLastAppliedTransactionId() {
            return 0;
        }

        @Override
        public long getCommittedTransactionId() {
            return 0;
        }
    }

    @BeforeEach
    void startServers() throws IOException {
        servers.add(new Server("metadata-0"));
        servers.add(new Server("metadata-1"));
        client = new ClusterAdminService(
                simulation.getNode("operator").start(),
                new MemberRegistry(Configuration.of(Map.of())
                        .with(ClusterSettings.METADATA_SERVERS, servers.get(0).address + "," + servers.get(1).address)),
                Duration.ofSeconds(5),
                Duration.ofSeconds(60));
    }

    @Test
    void reachesActiveServerWhileOtherIsPaused() {
        simulation.getNode("metadata-0").pause();
        servers.get(1).promote();

        assertThat(awaitOutcome(submitAction("why"))).isEqualTo("why");
        assertThat(servers.get(1).actionCount).isEqualTo(1);
    }

    @Test
    void extendsTheTimeoutOfAPathCheckByTheSizeOfTheFileSystem() {
        Server server = servers.get(0);
        server.active = true;
        server.dispatcher.activate(
                server,
                new AdminHandlers()
                        .add(
                                RepairOperations.FSCK_PATH,
                                (_, _, reply) -> server.applyLoop.schedule(
                                        Duration.ofMinutes(30), () -> reply.succeed(FsckReport.getDefaultInstance()))));
        CompletableFuture<Object> outcome = new CompletableFuture<>();

        client.submit(
                Operator.OBSERVER,
                RepairOperations.FSCK_PATH,
                FsckRequest.getDefaultInstance(),
                new CallbackReply<>(outcome::complete, outcome::complete));
        simulation.runFor(Duration.ofMinutes(30));

        assertThat(simulation.awaitResult(outcome)).isInstanceOf(FsckReport.class);
    }

    @Test
    void waitsForElection() {
        CompletableFuture<String> outcome = submitAction("why");
        simulation.runFor(Duration.ofSeconds(1));
        servers.get(0).promote();

        assertThat(awaitOutcome(outcome)).isEqualTo("why");
    }

    @Test
    void explainsEachServersStateWhenNoneIsActive() {
        simulation.getNode("metadata-0").crash();

        assertThat(awaitOutcome(submitAction("")))
                .startsWith("RETRIABLE")
                .contains("metadata-0 failed", "metadata-1 is standby");
    }

    @Test
    void holdsReplyUntilCommitAndDoesNotRepeatActionWithUnknownOutcome() {
        Server deposed = servers.get(0);
        deposed.loseQuorumDuringAction = true;
        deposed.promote();
        CompletableFuture<String> outcome = submitAction("why");
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(deposed.actionCount).isEqualTo(1);
        assertThat(outcome).isNotDone();

        servers.get(1).promote();
        deposed.dispatcher.deactivate();
        deposed.dispatcher.failPendingCalls();

        assertThat(awaitOutcome(outcome)).startsWith("IO").contains("deposed");
        assertThat(servers.get(1).actionCount).isZero();
    }

    @Test
    void repeatsAQueryOfADeposedServerAtItsSuccessor() {
        Server deposed = servers.get(0);
        deposed.active = true;
        deposed.dispatcher.activate(deposed, new AdminHandlers().add(RepairOperations.FSCK, (_, _, _) -> {}));
        CompletableFuture<Object> outcome = new CompletableFuture<>();
        client.submit(
                Operator.OBSERVER,
                RepairOperations.FSCK,
                FsckRequest.getDefaultInstance(),
                new CallbackReply<>(outcome::complete, outcome::complete));
        simulation.runFor(Duration.ofSeconds(1));

        Server successor = servers.get(1);
        successor.active = true;
        successor.dispatcher.activate(
                successor,
                new AdminHandlers()
                        .add(RepairOperations.FSCK, (_, _, reply) -> reply.succeed(FsckReport.getDefaultInstance())));
        deposed.active = false;
        deposed.dispatcher.deactivate();
        deposed.dispatcher.failPendingCalls();

        assertThat(simulation.awaitResult(outcome)).isInstanceOf(FsckReport.class);
    }

    @Test
    void saysThatActionMayHaveTakenEffectWhenServerDiesBeforeItsReply() {
        servers.get(0).loseQuorumDuringAction = true;
        servers.get(0).promote();
        CompletableFuture<String> outcome = submitAction("why");
        simulation.runUntil(() -> servers.get(0).actionCount == 1);

        simulation.getNode("metadata-0").crash();
        servers.get(1).promote();

        assertThat(awaitOutcome(outcome)).startsWith("IO").contains("may have taken effect");
        assertThat(servers.get(1).actionCount).isZero();
    }

    @Test
    void answersStatusButHoldsActionWithoutMajority() {
        Server server = servers.get(0);
        server.loseQuorumDuringAction = true;
        server.promote();
        CompletableFuture<String> action = submitAction("why");
        simulation.runUntil(() -> server.actionCount == 1);
        CompletableFuture<ServerStatus> status = new CompletableFuture<>();
        server.dispatcher.submit(
                Operator.OBSERVER,
                AdminOperation.STATUS,
                StatusRequest.getDefaultInstance(),
                new CallbackReply<>(status::complete, status::completeExceptionally));
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(status).isNotDone();

        server.dispatcher.onQuorumChanged(false);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(status).isCompleted();
        assertThat(action).isNotDone();
        assertThat(server.actionCount).isEqualTo(1);
    }

    @Test
    void refusesActionBetweenDemotionAndEndOfEpoch() {
        Server demoted = servers.get(0);
        demoted.promote();
        demoted.dispatcher.deactivate();

        assertThat(awaitOutcome(submitAction("why"))).startsWith("RETRIABLE").contains("only the active server");
        assertThat(demoted.actionCount).isZero();
    }

    @Test
    void refusesOversizedReasonBeforeRunningAction() {
        servers.get(0).promote();

        assertThat(awaitOutcome(submitAction("x".repeat(1001))))
                .startsWith("INVALID_ARGUMENT")
                .contains("1001");
        assertThat(servers.get(0).actionCount).isZero();
    }

    private CompletableFuture<String> submitAction(String reason) {
        CompletableFuture<String> outcome = new CompletableFuture<>();
        client.submit(
                new Operator("ana", reason),
                AdminOperation.FAILOVER,
                FailoverRequest.getDefaultInstance(),
                new CallbackReply<>(
                        result -> outcome.complete(result.getSummary()),
                        error -> outcome.complete(error.getKind() + " " + error.getMessage())));
        return outcome;
    }

    private String awaitOutcome(CompletableFuture<String> outcome) {
        simulation.runUntil(outcome::isDone);
        return outcome.join();
    }
}
