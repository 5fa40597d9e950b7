package org.keelfs.journal.checkpoint;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.member.MemberList;
import org.keelfs.core.member.MemberRegistry;
import org.keelfs.core.net.Network;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.journal.proto.StoredCheckpoint;

/** One channel to each current journal node. Confined to one event loop. */
final class CheckpointChannels {
    private final Network network;
    private final EventLoop eventLoop;
    private final MemberRegistry members;
    private final Map<NodeAddress, CheckpointChannel> channelsByAddress = new LinkedHashMap<>();
    private long namespaceId;
    private StoredCheckpoint retainedCheckpoint = StoredCheckpoint.getDefaultInstance();
    private boolean closed;

    CheckpointChannels(Network network, EventLoop eventLoop, MemberRegistry members) {
        this.network = network;
        this.eventLoop = eventLoop;
        this.members = members;
    }

    /** Returns the channels of the nodes that count in a majority. */
    List<CheckpointChannel> getVoters() {
        MemberList nodes = members.getMembers().journalNodes();
        return nodes.getVoterIndexes().stream()
                .map(index ->
                        channelsByAddress.computeIfAbsent(nodes.addresses().get(index), this::createChannel))
                .toList();
    }

    /** Includes the joining nodes. The channels of removed nodes close in a later task. */
    List<CheckpointChannel> getAll() {
        Collection<NodeAddress> addresses =
                members.getMembers().journalNodes().addresses().values();
        for (NodeAddress address : List.copyOf(channelsByAddress.keySet())) {
            if (!addresses.contains(address)) {
                eventLoop.execute(Objects.requireNonNull(channelsByAddress.remove(address))::close);
            }
        }
        return addresses.stream()
                .map(address -> channelsByAddress.computeIfAbsent(address, this::createChannel))
                .toList();
    }

    /** Returns null unless {@code nodeIndex} is a member. */
    @Nullable
    CheckpointChannel findChannel(int nodeIndex) {
        NodeAddress address = members.getMembers().journalNodes().addresses().get(nodeIndex);
        return address == null ? null : channelsByAddress.computeIfAbsent(address, this::createChannel);
    }

    /** See {@link CheckpointChannel#setNamespaceId}. */
    void setNamespaceId(long newNamespaceId) {
        namespaceId = newNamespaceId;
        getAll().forEach(channel -> channel.setNamespaceId(newNamespaceId));
    }

    /** See {@link CheckpointChannel#setRetainedCheckpoint}. */
    void setRetainedCheckpoint(StoredCheckpoint checkpoint) {
        retainedCheckpoint = checkpoint;
        getAll().forEach(channel -> channel.setRetainedCheckpoint(checkpoint));
    }

    void close() {
        closed = true;
        getAll().forEach(CheckpointChannel::close);
    }

    private CheckpointChannel createChannel(NodeAddress address) {
        CheckpointChannel channel = new CheckpointChannel(network, eventLoop, address);
        if (closed) {
            channel.close();
        }
        channel.setNamespaceId(namespaceId);
        channel.setRetainedCheckpoint(retainedCheckpoint);
        return channel;
    }
}
