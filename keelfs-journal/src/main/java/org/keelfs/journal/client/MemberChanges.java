package org.keelfs.journal.client;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.keelfs.core.member.MemberKind;
import org.keelfs.core.member.MemberList;
import org.keelfs.core.member.Members;
import org.keelfs.core.member.proto.Membership;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.journal.proto.NodeReport;

/** Decides whether a change of the members is safe, and what its next step is. It does no I/O. */
public final class MemberChanges {
    /** Keeps a watermark within one sector. */
    public static final int MAX_MEMBER_COUNT = 9;

    /** Every heartbeat has an entry for each index. */
    private static final int MAX_SLOT_COUNT = 1000;

    /** What the caller does next. */
    public sealed interface Step {}

    /** The members are as requested. */
    public record Done() implements Step {}

    /** The caller asks again later. {@code unreachable} says that the new member does not answer. */
    public record Wait(String reason, boolean unreachable) implements Step {}

    /** The change is invalid or unsafe. */
    public record Refuse(String reason) implements Step {}

    /** The caller commits {@code next}, and asks again. */
    public record Commit(Membership next, String description) implements Step {}

    private final MemberStatus status;
    private final Members members;
    private final int activeServerIndex;
    private final long probeTransactionId;

    /** {@code status} is that of the active server, and has a membership. */
    public MemberChanges(MemberStatus status, int activeServerIndex) {
        this(status, activeServerIndex, 0);
    }

    /** Counts only the nodes that have synced {@code probeTransactionId}. An idle node looks healthy although its disk hangs. */
    public MemberChanges(MemberStatus status, int activeServerIndex, long probeTransactionId) {
        this.probeTransactionId = probeTransactionId;
        this.status = status;
        this.members = status.members();
        this.activeServerIndex = activeServerIndex;
    }

    /** Returns the index that {@code address} has, or would get. */
    public int findIndex(MemberKind kind, NodeAddress address) {
        MemberList list = members.getList(kind);
        return list.findIndex(address).orElse(list.slotCount());
    }

    /** A journal node takes two commits: it joins, and it votes once it has caught up. The caller checks that a server has caught up. */
    public Step planAddition(MemberKind kind, int index, NodeAddress address) {
        MemberList list = members.getList(kind);
        String name = kind.getName(index);
        if (list.isRemoved(index)) {
            return new Refuse(name + " has been removed, and a name is never used again; the next one is "
                    + kind.getName(list.slotCount()));
        }
        if (index != findIndex(kind, address)) {
            return new Refuse(list.findIndex(address)
                    .map(owner -> address + " is the address of " + kind.getName(owner))
                    .orElse((list.contains(index)
                                    ? name + " has the address "
                                            + list.addresses().get(index)
                                    : name + " skips a number")
                            + "; the next name is " + kind.getName(list.slotCount())));
        }
        if (list.isJoining(index)) {
            return status.caughtUpIndexes().contains(index)
                    ? planCommit(kind, list.withMember(index, address, false), "let " + name + " vote")
                    : new Wait(describeProgress(index), getNode(index).state() == JournalStatus.NodeState.UNREACHABLE);
        }
        if (list.contains(index)) {
            return new Done();
        }
        if (!list.joiningIndexes().isEmpty()) {
            return new Refuse(kind.getName(Collections.min(list.joiningIndexes()))
                    + " is still joining; add it again to finish, or remove it");
        }
        if (list.addresses().size() >= MAX_MEMBER_COUNT || index >= MAX_SLOT_COUNT) {
            return new Refuse("a cluster has at most " + MAX_MEMBER_COUNT + " members of each kind, and "
                    + MAX_SLOT_COUNT + " in its lifetime");
        }
        return planCommit(
                kind,
                list.withMember(index, address, kind == MemberKind.JOURNAL_NODE),
                "add " + name + " at " + address);
    }

    /** Returns a refusal if {@code report}, from {@code address}, is not that of a node that can join with {@code index}. */
    public Optional<Step> checkNewJournalNode(int index, NodeAddress address, NodeReport report) {
        if (report.getNodeIndex() != index) {
            return Optional.of(new Refuse(address + " runs as " + MemberKind.JOURNAL_NODE.getName(report.getNodeIndex())
                    + ", expected " + MemberKind.JOURNAL_NODE.getName(index)));
        }
        if (report.getNamespaceId() != 0
                && report.getNamespaceId() != members.membership().getNamespaceId()) {
            return Optional.of(
                    new Refuse(address + " holds the log of another file system; start it on an empty directory"));
        }
        return Optional.empty();
    }

    public Step planRemoval(MemberKind kind, int index) {
        MemberList list = members.getList(kind);
        String name = kind.getName(index);
        if (list.isRemoved(index)) {
            return new Done();
        }
        if (!list.contains(index)) {
            return new Refuse(name + " is no member; the members are "
                    + list.addresses().keySet().stream().map(kind::getName).toList());
        }
        if (list.getVoterIndexes().equals(List.of(index))) {
            return new Refuse(
                    name + " is the last " + (kind == MemberKind.SERVER ? "metadata server" : "voting journal node"));
        }
        if (kind == MemberKind.SERVER && index == activeServerIndex) {
            return new Refuse(name + " is active; hand over to another server first");
        }
        return planCommit(kind, list.withoutMember(index), "remove " + name);
    }

    private Step planCommit(MemberKind kind, MemberList list, String description) {
        if (status.changing()) {
            return new Wait("another change is being committed", false);
        }
        if (status.watermarkFailing()) {
            return new Refuse(MemberKind.SERVER.getName(activeServerIndex)
                    + " cannot write to its directory; repair its disk, or hand over to another server");
        }
        List<Integer> voterIndexes =
                (kind == MemberKind.JOURNAL_NODE ? list : members.journalNodes()).getVoterIndexes();
        List<String> absences = voterIndexes.stream()
                .flatMap(index -> findAbsence(index).stream())
                .toList();
        if (2 * absences.size() >= voterIndexes.size()) {
            return new Refuse("the " + voterIndexes.size() + " journal nodes would have no live majority: "
                    + String.join(", ", absences));
        }
        return new Commit(members.createNextMembership(kind, list), description);
    }

    private Optional<String> findAbsence(int index) {
        JournalStatus.NodeStatus node = getNode(index);
        String name = MemberKind.JOURNAL_NODE.getName(index);
        if (node.state() != JournalStatus.NodeState.VOTING) {
            return Optional.of(describeState(index));
        }
        if (node.checkpointMissing()) {
            return Optional.of(name + " has no checkpoint");
        }
        return Optional.of(name + " has not synced a new record")
                .filter(_ -> node.lastTransactionId() < probeTransactionId);
    }

    private String describeProgress(int index) {
        JournalStatus.NodeStatus node = getNode(index);
        return node.state() == JournalStatus.NodeState.UNREACHABLE
                ? describeState(index)
                        + "; check that it runs under that name, on an empty directory. It stays joining until it is added again, or removed"
                : MemberKind.JOURNAL_NODE.getName(index) + " is copying the log and the checkpoint, at transaction "
                        + node.lastTransactionId();
    }

    private String describeState(int index) {
        return MemberKind.JOURNAL_NODE.getName(index) + " is "
                + getNode(index).state().name().toLowerCase(Locale.ROOT);
    }

    private JournalStatus.NodeStatus getNode(int index) {
        return Objects.requireNonNull(status.nodesByIndex().get(index));
    }
}
