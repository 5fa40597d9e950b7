package org.keelfs.journal.client;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.Listener;
import org.keelfs.core.net.Network;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Protocol;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.journal.proto.Append;
import org.keelfs.journal.proto.AppendReply;
import org.keelfs.journal.proto.Heartbeat;
import org.keelfs.journal.proto.LogReply;
import org.keelfs.journal.proto.LogRequest;
import org.keelfs.journal.proto.NodeReport;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.protocol.Positions;

/**
 * The network of {@link JournalWarmUp}. It opens no socket: each connection leads to a journal node that has promised
 * {@link #EPOCH}, acknowledges every batch and stores none. Messages are encoded as on a real connection.
 */
final class ScratchJournalNodes implements Network {
    static final long EPOCH = 1;

    private static final int MAX_MESSAGE_BYTES = 64 << 10;

    private final ByteBuffer frame = ByteBuffer.allocateDirect(MAX_MESSAGE_BYTES);

    @Override
    public <C extends MessageLite, S extends MessageLite> Listener listen(
            NodeAddress address,
            Protocol<C, S> protocol,
            List<EventLoop> eventLoops,
            Function<Connection<S>, ConnectionHandler<C>> acceptor) {
        throw new UnsupportedOperationException("a warm-up cannot listen on " + address);
    }

    @Override
    public String resolveAddress(NodeAddress address) {
        return address.toString();
    }

    @Override
    @SuppressWarnings("unchecked") // NodeLinks connects only with LogProtocol.PROTOCOL.
    public <C extends MessageLite, S extends MessageLite> Connection<C> connect(
            NodeAddress address, Protocol<C, S> protocol, EventLoop eventLoop, ConnectionHandler<S> handler) {
        return (Connection<C>) new Node(eventLoop, (ConnectionHandler<LogReply>) handler);
    }

    private final class Node implements Connection<LogRequest> {
        private final EventLoop eventLoop;
        private final ConnectionHandler<LogReply> handler;
        private Position durable = Positions.ORIGIN;
        private Position committed = Positions.ORIGIN;
        private boolean closed;

        Node(EventLoop eventLoop, ConnectionHandler<LogReply> handler) {
            this.eventLoop = eventLoop;
            this.handler = handler;
        }

        @Override
        public void send(LogRequest request) {
            try {
                int _ = request.getSerializedSize();
                request.writeTo(CodedOutputStream.newInstance(frame.clear()));
                LogReply.Builder reply = request.hasAppend()
                        ? LogReply.newBuilder().setAppend(acknowledgeAppend(request.getAppend()))
                        : LogReply.newBuilder().setReport(createReport(request.getHeartbeat()));
                LogReply parsedReply = LogReply.parseFrom(reply.build().toByteArray());
                eventLoop.execute(() -> {
                    if (!closed) {
                        handler.onMessage(parsedReply);
                    }
                });
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void close() {
            closed = true;
        }

        @Override
        public int getWireVersion() {
            return FeatureVersion.NEWEST;
        }

        @Override
        public String getPeerDescription() {
            return "a journal node of the warm-up";
        }

        private AppendReply.Builder acknowledgeAppend(Append append) {
            if (append.getBatchesCount() > 0) {
                durable = Positions.getEnd(append.getBatchesList().getLast());
            }
            committed = append.getCommitted();
            return AppendReply.newBuilder()
                    .setEpoch(EPOCH)
                    .setPromisedEpoch(EPOCH)
                    .setRound(append.getRound())
                    .setDurable(durable)
                    .setCommitted(committed);
        }

        private NodeReport.Builder createReport(Heartbeat heartbeat) {
            return NodeReport.newBuilder()
                    .setNodeIndex(heartbeat.getTargetIndex())
                    .setPromisedEpoch(EPOCH)
                    .setDurable(durable)
                    .setCommitted(committed)
                    .setVoting(true)
                    .setAdmitted(true)
                    .setMarks(heartbeat.getMarks());
        }
    }
}
