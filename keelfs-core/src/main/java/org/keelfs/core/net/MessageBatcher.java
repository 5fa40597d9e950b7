package org.keelfs.core.net;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.version.FeatureVersion;

/**
 * Merges the small messages of one connection, in their order. The further a sender falls behind, the fewer messages its peer
 * handles. Runs on the connection's loop.
 */
public final class MessageBatcher<M extends MessageLite> {
    /** Half of the smallest message limit among the protocols that use batches. */
    private static final int MAX_BATCH_BYTES = 32 << 10;

    /** At least the tag and the length that precede a message in a batch. */
    private static final int ENTRY_OVERHEAD_BYTES = 5;

    private final EventLoop loop;
    private final Connection<M> connection;
    private final Function<List<M>, M> batchFactory;
    private final List<M> messages = new ArrayList<>();
    private int byteCount;

    public MessageBatcher(EventLoop loop, Connection<M> connection, Function<List<M>, M> batchFactory) {
        this.loop = loop;
        this.connection = connection;
        this.batchFactory = batchFactory;
    }

    /** Sends {@code message} at the latest after the tasks that are queued on the loop. */
    public void sendSoon(M message) {
        if (addMessage(message)) {
            loop.execute(this::flushMessages);
        }
    }

    /** Sends {@code message} with the pending batch, or else after {@code delay}. */
    public void sendLater(M message, Duration delay) {
        if (addMessage(message)) {
            loop.schedule(delay, this::flushMessages);
        }
    }

    /** Sends the pending batch, and then {@code message} by itself. */
    public void sendNow(M message) {
        flushMessages();
        connection.send(message);
    }

    /** Returns whether {@code message} begins a batch, whose flush the caller must schedule. */
    private boolean addMessage(M message) {
        int messageBytes = message.getSerializedSize() + ENTRY_OVERHEAD_BYTES;
        if (messageBytes > MAX_BATCH_BYTES) {
            sendNow(message);
            return false;
        }
        if (byteCount + messageBytes > MAX_BATCH_BYTES) {
            flushMessages();
        }
        messages.add(message);
        byteCount += messageBytes;
        return messages.size() == 1;
    }

    private void flushMessages() {
        if (messages.size() > 1 && connection.getWireVersion() >= FeatureVersion.MESSAGE_BATCHES) {
            connection.send(batchFactory.apply(messages));
        } else {
            messages.forEach(connection::send);
        }
        messages.clear();
        byteCount = 0;
    }
}
