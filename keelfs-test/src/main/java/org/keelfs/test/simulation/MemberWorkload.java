package org.keelfs.test.simulation;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.keelfs.core.member.MemberList;
import org.keelfs.core.member.Members;
import org.keelfs.journal.client.MemberStatus;
import org.keelfs.metadata.admin.proto.MemberRequest;
import org.keelfs.metadata.server.MetadataServer;
import org.keelfs.sim.SimulatedNode;

/** An operator who keeps adding spare machines and removing members. Removed members keep running, and no configuration is updated. */
final class MemberWorkload {
    static final int MIN_VOTER_COUNT = 3;
    private static final int MAX_VOTER_COUNT = 5;

    private final SimulatedCluster cluster;
    private final OperatorActions operator;
    private final Supplier<Members> committedMembers;
    private final RandomGenerator random;
    private boolean stopped;

    /** The journal node whose removal was requested last, or -1. */
    private int lastRemovalIndex = -1;

    MemberWorkload(SimulatedCluster cluster, OperatorActions operator, Supplier<Members> committedMembers) {
        this.cluster = cluster;
        this.operator = operator;
        this.committedMembers = committedMembers;
        random = cluster.simulation.createRandom();
    }

    void start() {
        if (!stopped) {
            requestChange();
            cluster.simulation.schedule(Duration.ofMillis(random.nextInt(1 << random.nextInt(4, 11))), this::start);
        }
    }

    void stop() {
        stopped = true;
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
                            .build());
        } else if (changesServer || voterIndexes.size() > MIN_VOTER_COUNT) {
            int index = voterIndexes.get(random.nextInt(voterIndexes.size()));
            operator.changeMembers(request.setIndex(changesServer ? index : selectJournalRemoval(index, voterIndexes))
                    .build());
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
