package org.keelfs.core.member;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.member.proto.Member;
import org.keelfs.core.net.NodeAddress;

/**
 * The members of one kind, by index.
 *
 * @param slotCount the number of indexes that have ever been used, and so the index of the next member
 * @param addresses those of the current members, including the joining ones
 * @param joiningIndexes the journal nodes that count in no majority yet
 */
public record MemberList(int slotCount, SortedMap<Integer, NodeAddress> addresses, Set<Integer> joiningIndexes) {
    public MemberList {
        addresses = Collections.unmodifiableSortedMap(new TreeMap<>(addresses));
        joiningIndexes = Set.copyOf(joiningIndexes);
    }

    static MemberList ofSlots(List<Optional<NodeAddress>> slots) {
        SortedMap<Integer, NodeAddress> addresses = new TreeMap<>();
        for (int index = 0; index < slots.size(); index++) {
            if (slots.get(index).isPresent()) {
                addresses.put(index, slots.get(index).get());
            }
        }
        return new MemberList(slots.size(), addresses, Set.of());
    }

    static MemberList decode(List<Member> members) {
        SortedMap<Integer, NodeAddress> addresses = new TreeMap<>();
        Set<Integer> joiningIndexes = new HashSet<>();
        for (int index = 0; index < members.size(); index++) {
            Member member = members.get(index);
            if (!member.getAddress().isEmpty()) {
                addresses.put(index, NodeAddress.parse(member.getAddress()));
            }
            if (member.getJoining()) {
                joiningIndexes.add(index);
            }
        }
        return new MemberList(members.size(), addresses, joiningIndexes);
    }

    public boolean contains(int index) {
        return addresses.containsKey(index);
    }

    public boolean isJoining(int index) {
        return joiningIndexes.contains(index);
    }

    public boolean isRemoved(int index) {
        return index >= 0 && index < slotCount && !contains(index);
    }

    /** Returns the indexes of the members that are not joining, in ascending order. */
    public List<Integer> getVoterIndexes() {
        return addresses.keySet().stream().filter(index -> !isJoining(index)).toList();
    }

    public Optional<Integer> findIndex(NodeAddress address) {
        return addresses.entrySet().stream()
                .filter(entry -> entry.getValue().equals(address))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** Returns a copy in which the member with {@code index} is added or changed. */
    public MemberList withMember(int index, NodeAddress address, boolean joining) {
        SortedMap<Integer, NodeAddress> newAddresses = new TreeMap<>(addresses);
        newAddresses.put(index, address);
        Set<Integer> newJoiningIndexes = new HashSet<>(withoutMember(index).joiningIndexes);
        if (joining) {
            newJoiningIndexes.add(index);
        }
        return new MemberList(Math.max(slotCount, index + 1), newAddresses, newJoiningIndexes);
    }

    public MemberList withoutMember(int index) {
        SortedMap<Integer, NodeAddress> newAddresses = new TreeMap<>(addresses);
        newAddresses.remove(index);
        Set<Integer> newJoiningIndexes = new HashSet<>(joiningIndexes);
        newJoiningIndexes.remove(index);
        return new MemberList(slotCount, newAddresses, newJoiningIndexes);
    }

    /** Returns this list as the value of its setting. */
    public String formatSetting() {
        return IntStream.range(0, slotCount)
                .mapToObj(index -> Objects.toString(addresses.get(index), ClusterSettings.REMOVED_MEMBER))
                .collect(Collectors.joining(", "));
    }

    List<Member> encode() {
        return IntStream.range(0, slotCount)
                .mapToObj(index -> Member.newBuilder()
                        .setAddress(Objects.toString(addresses.get(index), ""))
                        .setJoining(isJoining(index))
                        .build())
                .toList();
    }

    /**
     * Returns a copy with the addresses that {@code configured} has for the same members, so that a site can still be renumbered
     * by its configuration file. It ignores a list that would give two members one address, and a shorter list that has one member's
     * address at another's index, because that has lost an entry.
     */
    MemberList withAddressesOf(MemberList configured) {
        SortedMap<Integer, NodeAddress> newAddresses = new TreeMap<>(addresses);
        for (Map.Entry<Integer, NodeAddress> entry : configured.addresses.entrySet()) {
            if (contains(entry.getKey())) {
                if (configured.slotCount < slotCount
                        && !findIndex(entry.getValue()).orElse(entry.getKey()).equals(entry.getKey())) {
                    return this;
                }
                newAddresses.put(entry.getKey(), entry.getValue());
            }
        }
        return Set.copyOf(newAddresses.values()).size() < newAddresses.size()
                ? this
                : new MemberList(slotCount, newAddresses, joiningIndexes);
    }

    /** Returns whether {@code other} has another address for one of these members. */
    boolean hasAddressConflict(MemberList other) {
        return addresses.entrySet().stream()
                .anyMatch(entry -> !other.addresses
                        .getOrDefault(entry.getKey(), entry.getValue())
                        .equals(entry.getValue()));
    }
}
