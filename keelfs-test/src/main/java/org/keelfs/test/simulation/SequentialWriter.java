package org.keelfs.test.simulation;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.ReplicaWriter;

/** A stream that writes to the members' stores directly. It recovers no pipeline, so it ends with its first exception. */
final class SequentialWriter {
    private static final ChecksumFormat FORMAT = ChecksumFormat.DEFAULT;

    private final SimulatedCluster cluster;
    private final SequentialClient client;
    private final String path;
    private final long fileId;
    private final String clientName;
    private final List<ReplicaWriter> members = new ArrayList<>();
    private final List<SimulatedNode> memberNodes = new ArrayList<>();
    private @Nullable BlockVersion block;

    SequentialWriter(SimulatedCluster cluster, SequentialClient client, String path, long fileId, String clientName) {
        this.cluster = cluster;
        this.client = client;
        this.path = path;
        this.fileId = fileId;
        this.clientName = clientName;
    }

    List<SimulatedNode> getMemberNodes() {
        return memberNodes;
    }

    /** Continues the last block that an append returned, if it can be written to. Only Hadoop's client asks for a new stamp. */
    void resumeBlock(@Nullable LocatedBlock located) throws IOException, ClientException {
        block = located == null ? null : located.block();
        if (located == null || located.nodes().isEmpty()) {
            return;
        }
        BlockVersion old = located.block();
        BlockVersion renewed = isJava()
                ? client.call(new ClientRequest.UpdateBlockForPipeline(clientName, old))
                        .block()
                : old;
        for (NodeLocation node : located.nodes()) {
            members.add(addMember(node)
                    .resumeReplica(old.blockId(), old.generation(), renewed.generation(), old.length(), old.length()));
        }
        if (isJava()) {
            List<String> names =
                    located.nodes().stream().map(NodeLocation::name).toList();
            client.call(new ClientRequest.UpdatePipeline(clientName, old, renewed, names));
        }
        block = renewed;
    }

    /** Opens a block if none is open, and returns how many bytes the next packet can have. */
    int preparePacket() throws IOException, ClientException {
        if (!members.isEmpty() && requireNonNull(block).length() == BlockFacts.BLOCK_SIZE) {
            finalizeBlock();
        }
        if (members.isEmpty()) {
            List<String> stoppedNames = cluster.storageMachines.stream()
                    .filter(machine -> !machine.isRunning())
                    .map(SimulatedNode::getName)
                    .toList();
            LocatedBlock located =
                    client.call(new ClientRequest.AddBlock(path, fileId, clientName, block, stoppedNames));
            BlockVersion created = located.block();
            block = created;
            for (NodeLocation node : located.nodes()) {
                members.add(addMember(node).createReplica(created.blockId(), created.generation(), FORMAT));
            }
        }
        return BlockFacts.BLOCK_SIZE - (int) requireNonNull(block).length();
    }

    /** Syncs {@code data} on every member. Like the real clients, it seldom records the length. */
    void writePacket(byte[] data) throws IOException, ClientException {
        BlockVersion old = requireNonNull(block);
        for (ReplicaWriter member : members) {
            writeToMember(member, data);
        }
        long length = old.length() + data.length;
        members.forEach(member -> member.markAcknowledged(length));
        block = new BlockVersion(old.blockId(), old.generation(), length);
        if (isJava() && old.length() == 0) {
            client.call(new ClientRequest.Fsync(path, fileId, clientName, length));
        }
    }

    /** Syncs {@code data} on the first member only, which is where the stream ends. */
    void writeUnacknowledgedPacket(byte[] data) throws IOException {
        writeToMember(members.getFirst(), data);
    }

    void closeFile() throws IOException, ClientException {
        finalizeBlock();
        if (!client.call(new ClientRequest.Complete(path, fileId, clientName, block))) {
            throw new IOException(path + " was not completed");
        }
    }

    private void finalizeBlock() throws IOException {
        for (ReplicaWriter member : members) {
            try (member) {
                member.finalizeReplica();
            }
        }
        members.clear();
        memberNodes.clear();
    }

    /** A packet's checksums cover whole chunks, so the bytes that complete a chunk go first. */
    private void writeToMember(ReplicaWriter member, byte[] data) throws IOException {
        long start = requireNonNull(block).length();
        int headLength = (int) Math.min(data.length, FORMAT.getChunkStart(start) + FORMAT.chunkBytes() - start);
        ByteBuffer head = ByteBuffer.wrap(data, 0, headLength).slice();
        member.write(start, head, FORMAT.computeChecksums(head), FORMAT);
        if (headLength < data.length) {
            ByteBuffer tail =
                    ByteBuffer.wrap(data, headLength, data.length - headLength).slice();
            member.write(start + headLength, tail, FORMAT.computeChecksums(tail), FORMAT);
        }
        member.sync();
    }

    private ReplicaStore addMember(NodeLocation node) throws IOException {
        SimulatedNode machine = cluster.simulation.getNode(node.name());
        SimulatedCluster.StorageProcess process = cluster.findStorageProcess(machine);
        if (process == null) {
            throw new IOException(node.name() + " is stopped");
        }
        memberNodes.add(machine);
        return process.store();
    }

    private boolean isJava() {
        return ClientProfile.identifyWriter(clientName) == ClientProfile.JAVA;
    }
}
