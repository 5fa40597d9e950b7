package org.keelfs.metadata.server;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.keelfs.core.member.MemberKind;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.journal.client.Journal;
import org.keelfs.journal.client.MemberChanges;
import org.keelfs.journal.client.MemberStatus;
import org.keelfs.journal.protocol.NodeProbe;
import org.keelfs.metadata.admin.AdminHandlers;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.CallbackReply;
import org.keelfs.metadata.admin.Operator;
import org.keelfs.metadata.admin.RemoteAdminService;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.MemberProgress;
import org.keelfs.metadata.admin.proto.MemberRequest;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.StatusRequest;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.editlog.EditLog;

/** The operator calls that change the journal nodes and the metadata servers, for one epoch. Used on the apply thread. */
final class MemberOperations {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration FIRST_MEMBERSHIP_DELAY = Duration.ofSeconds(1);
    private static final Duration SYNC_POLL_INTERVAL = Duration.ofMillis(20);

    /** The voters have 10 s for the probe record, after which a disk counts as stalled. */
    private static final int SYNC_POLL_COUNT = 500;

    private final ServerContext context;
    private final Journal journal;
    private final EditLog editLog;
    private final BiConsumer<Operator, String> actionRecorder;

    /** The journal's own status shows a change only after its thread has taken it. */
    private boolean changeUncommitted;

    /** {@code actionRecorder} appends one record for the audit trail. */
    MemberOperations(
            ServerContext context, Journal journal, EditLog editLog, BiConsumer<Operator, String> actionRecorder) {
        this.context = context;
        this.journal = journal;
        this.editLog = editLog;
        this.actionRecorder = actionRecorder;
        scheduleFirstMembership();
    }

    /** The first membership travels with any record. Without one, a node that stops now would not know that the list can change. */
    private void scheduleFirstMembership() {
        if (context.members().getMembers().getVersion() == 0) {
            context.getApplyLoop().schedule(FIRST_MEMBERSHIP_DELAY, this::commitFirstMembership);
        }
    }

    private void commitFirstMembership() {
        if (!editLog.isOpen()) {
            return;
        }
        MemberStatus status = journal.getMemberStatus();
        if (status.members().getVersion() == 0 && status.changing()) {
            long _ = RepairOperations.appendProbeRecord(editLog);
        }
        editLog.runWhenCommitted(this::scheduleFirstMembership);
    }

    AdminHandlers addHandlers(AdminHandlers handlers) {
        return handlers.add(AdminOperation.CHANGE_MEMBERS, this::changeMembers)
                .add(AdminOperation.RECORD_MEMBERS, (operator, _, reply) -> reply.succeed(recordMembers(operator)));
    }

    /** The first membership travels with any record, and an idle cluster may not have had one since it was created or migrated. */
    private MemberProgress recordMembers(Operator operator) throws ClientException {
        MemberStatus status = journal.getMemberStatus();
        if (status.members().getVersion() == 0 && status.changing()) {
            actionRecorder.accept(operator, "record the configured members");
        }
        return MemberProgress.newBuilder()
                .setDone(status.members().getVersion() > 0)
                .setSummary("recording the configured members")
                .build();
    }

    private void changeMembers(Operator operator, MemberRequest request, Reply<MemberProgress> reply)
            throws ClientException {
        MemberProgress recording = recordMembers(operator);
        if (!recording.getDone()) {
            reply.succeed(recording);
            return;
        }
        MemberKind kind = request.getServer() ? MemberKind.SERVER : MemberKind.JOURNAL_NODE;
        if (!request.hasAddress()) {
            runPlan(
                    operator,
                    changes -> changes.planRemoval(kind, request.getIndex()),
                    kind.getName(request.getIndex()) + " is removed",
                    reply);
            return;
        }
        NodeAddress address = parseAddress(request.getAddress());
        int index = request.hasIndex() ? request.getIndex() : createChanges().findIndex(kind, address);
        String outcome = kind.getName(index) + " at " + address + " is a member";
        Function<MemberChanges, MemberChanges.Step> planner = changes -> changes.planAddition(kind, index, address);
        if (!(planner.apply(createChanges()) instanceof MemberChanges.Commit)
                || context.members().getMembers().getList(kind).contains(index)) {
            runPlan(operator, planner, outcome, reply);
            return;
        }
        // A name is used only once, so none is spent on a mistyped address or on another node.
        var _ = (kind == MemberKind.SERVER ? probeServer(index, address) : probeJournalNode(index, address))
                .thenAccept(obstacle -> context.getApplyLoop().execute(() -> {
                    if (editLog.isOpen()) {
                        runPlan(operator, obstacle.isPresent() ? _ -> obstacle.get() : planner, outcome, reply);
                    }
                }));
    }

    /** A change cannot be undone without a majority of the new voters, so that majority must first sync a probe record. */
    private void runPlan(
            Operator operator,
            Function<MemberChanges, MemberChanges.Step> planner,
            String outcome,
            Reply<MemberProgress> reply) {
        MemberChanges.Step step = planner.apply(createChanges());
        if (step instanceof MemberChanges.Commit && !changeUncommitted) {
            long probeId = RepairOperations.appendProbeRecord(editLog);
            awaitVoters(
                    () -> planner.apply(new MemberChanges(journal.getMemberStatus(), context.serverIndex(), probeId)),
                    SYNC_POLL_COUNT,
                    confirmedStep -> runStep(operator, confirmedStep, outcome, reply));
        } else {
            runStep(operator, step, outcome, reply);
        }
    }

    private void awaitVoters(
            Supplier<MemberChanges.Step> planner, int remainingPollCount, Consumer<MemberChanges.Step> callback) {
        if (!editLog.isOpen()) {
            return;
        }
        MemberChanges.Step step = planner.get();
        if (step instanceof MemberChanges.Refuse && remainingPollCount > 0) {
            context.getApplyLoop()
                    .schedule(SYNC_POLL_INTERVAL, () -> awaitVoters(planner, remainingPollCount - 1, callback));
        } else {
            callback.accept(step);
        }
    }

    private void runStep(Operator operator, MemberChanges.Step step, String outcome, Reply<MemberProgress> reply) {
        MemberProgress.Builder progress = MemberProgress.newBuilder();
        switch (step) {
            case MemberChanges.Done _ ->
                reply.succeed(progress.setDone(true).setSummary(outcome).build());
            case MemberChanges.Refuse refusal ->
                reply.fail(new ClientException(ErrorKind.INVALID_ARGUMENT, refusal.reason()));
            case MemberChanges.Wait wait ->
                reply.succeed(progress.setSummary(wait.reason())
                        .setUnreachable(wait.unreachable())
                        .build());
            case MemberChanges.Commit commit -> {
                if (!changeUncommitted) {
                    changeUncommitted = true;
                    actionRecorder.accept(operator, commit.description());
                    journal.changeMembership(commit.next());
                    editLog.runWhenCommitted(() -> changeUncommitted = false);
                }
                reply.succeed(progress.setSummary(
                                "committing membership " + commit.next().getVersion())
                        .build());
            }
        }
    }

    private MemberChanges createChanges() {
        return new MemberChanges(journal.getMemberStatus(), context.serverIndex());
    }

    private CompletableFuture<Optional<MemberChanges.Step>> probeJournalNode(int index, NodeAddress address) {
        return NodeProbe.requestReport(
                        context.runtime().getNetwork(),
                        address,
                        context.runtime().getEventLoop("admin"),
                        PROBE_TIMEOUT)
                .thenApply(report -> report.isPresent()
                        ? createChanges().checkNewJournalNode(index, address, report.get())
                        : Optional.of(createUnreachable(MemberKind.JOURNAL_NODE.getName(index), address)));
    }

    /** A server's status shows its role as a standby once it has loaded a checkpoint and replayed the log. */
    private CompletableFuture<Optional<MemberChanges.Step>> probeServer(int index, NodeAddress address) {
        String name = MemberKind.SERVER.getName(index);
        CompletableFuture<Optional<MemberChanges.Step>> obstacle = new CompletableFuture<>();
        Consumer<ServerStatus> statusChecker = status -> {
            if (!status.getServer().equals(name)) {
                obstacle.complete(Optional.of(
                        new MemberChanges.Refuse(address + " runs as " + status.getServer() + ", expected " + name)));
            } else if (status.getRole() != ServerStatus.Role.STANDBY
                    || !status.getMembership()
                            .equals(context.members().getMembers().membership())) {
                obstacle.complete(Optional.of(new MemberChanges.Wait(
                        name + " is loading the state, at transaction " + status.getAppliedTransactionId(), false)));
            } else {
                obstacle.complete(Optional.empty());
            }
        };
        new RemoteAdminService(context.runtime(), address, PROBE_TIMEOUT)
                .submit(
                        Operator.OBSERVER,
                        AdminOperation.STATUS,
                        StatusRequest.getDefaultInstance(),
                        new CallbackReply<>(
                                statusChecker, _ -> obstacle.complete(Optional.of(createUnreachable(name, address)))));
        return obstacle;
    }

    private static MemberChanges.Step createUnreachable(String name, NodeAddress address) {
        return new MemberChanges.Wait(
                name + " does not answer at " + address + "; start it with this release, on an empty directory", true);
    }

    private static NodeAddress parseAddress(String text) throws ClientException {
        try {
            return NodeAddress.parse(text);
        } catch (IllegalArgumentException e) {
            throw new ClientException(ErrorKind.INVALID_ARGUMENT, "invalid address: " + e.getMessage());
        }
    }
}
