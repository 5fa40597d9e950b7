package org.keelfs.test.simulation;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.member.MemberKind;
import org.keelfs.core.member.MemberList;
import org.keelfs.core.member.Members;
import org.keelfs.journal.client.MemberStatus;
import org.keelfs.journal.node.JournalNode;
import org.keelfs.metadata.admin.proto.MemberRequest;
import org.keelfs.metadata.server.MetadataServer;
import org.keelfs.sim.SimulatedNode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator who keeps adding spare machines and removing members. Depending on the seed, removed members keep running or are stopped
 * for good, configuration files are updated at random times or never, and one machine is stopped throughout the changes.
 */
final class MemberWorkload {
    private static final Logger LOG = LoggerFactory.getLogger(MemberWorkload.class);
    static final int MIN_VOTER_COUNT = 3;
    private static final int MAX_VOTER_COUNT = 5;

    private final SimulatedCluster cluster;
    private final OperatorActions operator;
    private final Supplier<Members> committedMembers;
    private final RandomGenerator random;
    private final boolean stopsRemovedMembers;
    private final boolean updatesFiles;
    private boolean stopped;

    /** The machine that misses the changes, until {@link #stop}. */
    private @Nullable SimulatedNode absentMachine;

    /** The journal node whose removal was requested last, or -1. */
    private int lastRemovalIndex = -1;

    MemberWorkload(SimulatedCluster cluster, OperatorActions operator, Supplier<Members> committedMembers) {
        this.cluster = cluster;
        this.operator = operator;
        this.committedMembers = committedMembers;
        random = cluster.simulation.createRandom();
        stopsRemovedMembers = random.nextInt(3) > 0;
        updatesFiles = random.nextBoolean();
    }

    /** In half of the seeds, stops one machine until {@link #stop}. It is a journal node, a storage node, or one of several servers. */
    void drawAbsentMachine() {
        Members members = committedMembers.get();
        List<SimulatedNode> candidates = cluster.machines.stream()
                .filter(machine -> cluster.storageMachines.contains(machine) || cluster.isListed(machine, members))
                .filter(machine -> !cluster.serverMachines.contains(machine)
                        || members.servers().slotCount() > 1)
                .toList();
        if (random.nextBoolean()) {
            absentMachine = candidates.get(random.nextInt(candidates.size()));
            LOG.info("Stopping {} throughout the member changes", absentMachine);
            cluster.disableNode(absentMachine);
        }
    }

    void start() {
        if (!stopped) {
            requestChange();
            maintainMachine(cluster.machines.get(random.nextInt(cluster.machines.size())));
            cluster.simulation.schedule(Duration.ofMillis(random.nextInt(1 << random.nextInt(4, 11))), this::start);
        }
    }

    void stop() {
        stopped = true;
        cluster.disabledMachines.remove(absentMachine);
    }

    /** Restarts with the current file each machine whose file lists no current journal node or server, as the runbook may require. */
    void replaceUselessFiles() {
        Members members = committedMembers.get();
        for (SimulatedNode machine : cluster.machines) {
            Members listed = Members.ofConfiguration(cluster.getStartConfiguration(machine));
            boolean findsCluster = Stream.of(MemberKind.values())
                    .allMatch(kind -> members.getList(kind).getVoterIndexes().stream()
                            .filter(index ->
                                    cluster.getMachines(kind).get(index) != machine || !isNewlyFormatted(machine))
                            .anyMatch(listed.getList(kind)::contains));
            if (findsCluster || cluster.disabledMachines.contains(machine)) {
                continue;
            }
            LOG.info("The file of {} lists no current member of some kind", machine);
            if (cluster.storageMachines.contains(machine) || cluster.isListed(machine, members)) {
                cluster.updateConfiguration(machine, members);
                machine.crash();
                cluster.startNode(machine);
            } else {
                cluster.disableNode(machine);
            }
        }
    }

    /** Such a journal node learns the members only from its peers, because a server may belong to an earlier file system. */
    private boolean isNewlyFormatted(SimulatedNode machine) {
        JournalNode node = cluster.findJournalNode(machine);
        return node != null && node.getStatus().voting() && node.getStatus().committedTransactionId() == 0;
    }

    /** Updates the file of a member or a storage node, and stops each removed member once its command has succeeded. */
    private void maintainMachine(SimulatedNode machine) {
        Members members = committedMembers.get();
        if (updatesFiles
                && members.journalNodes().joiningIndexes().isEmpty()
                && (cluster.storageMachines.contains(machine) || cluster.isListed(machine, members))) {
            LOG.info("Updating the file of {} to membership {}", machine, members.getVersion());
            cluster.updateConfiguration(machine, members);
        }
        for (MemberKind kind : MemberKind.values()) {
            List<SimulatedNode> machines = cluster.getMachines(kind);
            IntStream.range(0, machines.size())
                    .filter(index -> stopsRemovedMembers
                            && members.getList(kind).isRemoved(index)
                            && !cluster.disabledMachines.contains(machines.get(index)))
                    .forEach(index -> operator.changeMembers(
                            MemberRequest.newBuilder()
                                    .setServer(kind == MemberKind.SERVER)
                                    .setIndex(index)
                                    .build(),
                            () -> cluster.simulation.schedule(
                                    Duration.ZERO, () -> stopRemovedMember(machines.get(index)))));
        }
    }

    private void stopRemovedMember(SimulatedNode machine) {
        LOG.info("Stopping the removed {}", machine);
        cluster.disableNode(machine);
    }

    private void requestChange() {
        Members members = committedMembers.get();
        MetadataServer server = cluster.findServer(cluster.guessActiveServer());
        if (server == null || !isCurrent(server.getInstance().getJournal().getMemberStatus(), members)) {
            return;
        }
        boolean changesServer = random.nextInt(3) == 0;
        MemberList list = changesServer ? members.servers() : members.journalNodes();
        List<SimulatedNode> machines = changesServer ? cluster.serverMachines : cluster.journalMachines;
        List<Integer> voterIndexes = list.getVoterIndexes();
        int newIndex = list.joiningIndexes().stream().findAny().orElse(list.slotCount());
        MemberRequest.Builder request = MemberRequest.newBuilder().setServer(changesServer);
        if (random.nextInt(3) > 0 && voterIndexes.size() < MAX_VOTER_COUNT && newIndex < machines.size()) {
            operator.changeMembers(
                    request.setAddress(machines.get(newIndex).getAddress().toString())
                            .build(),
                    () -> {});
        } else if (changesServer || voterIndexes.size() > MIN_VOTER_COUNT) {
            int index = voterIndexes.get(random.nextInt(voterIndexes.size()));
            operator.changeMembers(
                    request.setIndex(changesServer ? index : selectJournalRemoval(index, voterIndexes))
                            .build(),
                    () -> {});
        }
    }

    /**
     * Repeats the last removal until it is committed. The server's status omits a request that waits for its probe record, and
     * two such removals could leave fewer than {@link #MIN_VOTER_COUNT} voters.
     */
    private int selectJournalRemoval(int candidateIndex, List<Integer> voterIndexes) {
        if (!voterIndexes.contains(lastRemovalIndex)) {
            lastRemovalIndex = candidateIndex;
        }
        return lastRemovalIndex;
    }

    private static boolean isCurrent(MemberStatus status, Members members) {
        return !status.changing() && status.members().getVersion() == members.getVersion();
    }
}
