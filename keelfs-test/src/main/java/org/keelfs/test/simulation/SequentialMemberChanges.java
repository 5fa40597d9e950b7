package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.Violations.check;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.keelfs.core.member.MemberKind;
import org.keelfs.core.member.MemberList;
import org.keelfs.core.member.Members;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.proto.MemberProgress;
import org.keelfs.metadata.admin.proto.MemberRequest;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.sim.SimulatedNode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An operator who follows the runbooks that add and remove members, and that restore a backup onto them, one command at a time. */
final class SequentialMemberChanges {
    private static final Logger LOG = LoggerFactory.getLogger(SequentialMemberChanges.class);
    private static final int MAX_MEMBER_COUNT = 5;
    private static final int MAX_POLL_COUNT = 600;

    private final SimulatedCluster cluster;
    private final SequentialClient client;
    private final RandomGenerator random;
    private final Members firstMembers;
    private Members members;

    SequentialMemberChanges(SimulatedCluster cluster, SequentialClient client) {
        this.cluster = cluster;
        this.client = client;
        random = cluster.simulation.createRandom();
        firstMembers = Members.ofConfiguration(cluster.configuration);
        members = firstMembers;
        configureMachines();
    }

    /** Adds or removes one member. Returns false if the drawn change is impossible, such as the removal of the active server. */
    boolean changeMembers() throws ClientException {
        MemberKind kind = random.nextBoolean() ? MemberKind.SERVER : MemberKind.JOURNAL_NODE;
        MemberList list = members.getList(kind);
        List<SimulatedNode> machines = cluster.getMachines(kind);
        List<Integer> indexes = list.getVoterIndexes();
        MemberRequest.Builder request = MemberRequest.newBuilder().setServer(kind == MemberKind.SERVER);
        if (indexes.size() > firstMembers.getList(kind).slotCount() && random.nextInt(3) > 0) {
            int index = indexes.get(random.nextInt(indexes.size()));
            if (client.awaitActiveServer() == machines.get(index)) {
                return false;
            }
            runCommand(request.setIndex(index).build());
            members = replaceList(kind, list.withoutMember(index));
        } else if (list.slotCount() < machines.size() && indexes.size() < MAX_MEMBER_COUNT) {
            SimulatedNode machine = machines.get(list.slotCount());
            members = replaceList(kind, list.withMember(list.slotCount(), machine.getAddress(), false));
            cluster.updateConfiguration(machine, members);
            cluster.disabledMachines.remove(machine);
            cluster.startNode(machine);
            runCommand(request.setAddress(machine.getAddress().toString()).build());
        } else {
            return false;
        }
        configureMachines();
        return true;
    }

    /** Gives every machine the last or the first lists. If the servers differ from the last members, it restarts the storage nodes. */
    void prepareRestore() {
        MemberList lastServers = members.servers();
        if (random.nextInt(3) == 0) {
            LOG.info("Returning to the first members");
            members = firstMembers;
        }
        configureMachines();
        if (!members.servers().equals(lastServers)) {
            cluster.serverMachines.forEach(SimulatedNode::crash);
            cluster.storageMachines.stream()
                    .filter(SimulatedNode::isRunning)
                    .toList()
                    .forEach(machine -> {
                        machine.crash();
                        cluster.startNode(machine);
                    });
        }
    }

    private Members replaceList(MemberKind kind, MemberList list) {
        return kind == MemberKind.SERVER
                ? new Members(members.membership(), members.journalNodes(), list)
                : new Members(members.membership(), list, members.servers());
    }

    private void runCommand(MemberRequest request) throws ClientException {
        LOG.info("Changing the members: {}", request);
        for (int pollCount = 0; ; pollCount++) {
            MemberProgress progress = client.callAdmin(AdminOperation.CHANGE_MEMBERS, request);
            if (progress.getDone()) {
                return;
            }
            check(pollCount < MAX_POLL_COUNT, "progress: %s waits for: %s", request, progress.getSummary());
            cluster.simulation.runFor(Duration.ofMillis(100));
        }
    }

    /** Updates every configuration file, and stops the machines that are no members. */
    private void configureMachines() {
        cluster.updateConfiguration(cluster.clientMachine, members);
        for (SimulatedNode machine : cluster.machines) {
            if (cluster.storageMachines.contains(machine) || cluster.isListed(machine, members)) {
                cluster.updateConfiguration(machine, members);
                cluster.disabledMachines.remove(machine);
            } else {
                cluster.disableNode(machine);
            }
        }
    }
}
