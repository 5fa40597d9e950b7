package org.keelfs.hdfs.router;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.BitSet;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.proto.OpenSession;

/** The router's state of one client connection. */
final class Session {
    /** The client's socket. No method calls the {@link CallForwarder} before it returns. */
    interface Client {
        void sendError(RoutedCall call, ErrorKind kind, String message);

        /** Sends a response frame that was stored for a retry. */
        void sendStoredResponse(byte[] frame);

        /** Sends a few bytes of the next response, which must be small, without its contents. */
        void sendPadding();

        void closeWhenWritten();
    }

    final long id;
    /** A server replaces the session ticket in it. */
    OpenSession identity;

    final Client client;
    final RequestBudget.Account account;
    /** Tells this connection's calls from those of another client with the same client id. */
    final int connectionId = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);

    final BacklogClock backlogClock = new BacklogClock();

    /** Set at the first call. */
    ClientProfile profile = ClientProfile.OTHER;

    /** The id of the connection's first call, or -1. */
    int firstCallId = -1;

    /** The last call for which {@link Client#sendPadding} has started a response. */
    @Nullable
    RoutedCall paddedCall;

    /** The id of the next call while the client may be hdfs-native, whose ids are consecutive, and otherwise -1. */
    int nextRustCallId;

    /** When a stopping router last answered a call, or began to stop. */
    long lastAnswerNanos;

    /** In the order of arrival. */
    final Int2ObjectLinkedOpenHashMap<RoutedCall> callsById = new Int2ObjectLinkedOpenHashMap<>(4);
    /** The indexes of the servers on which the session is open. */
    final BitSet openServers = new BitSet();
    /** By server index. Each is replaced when the session is opened there again. */
    final Int2ObjectMap<RequestWindow> requestWindows = new Int2ObjectArrayMap<>();

    /** The last period without a reachable active server in which the client was sent to its next address. */
    long redirectedCutOffNumber = -1;

    /** Whether a first attempt has been refused as fenced, and no call with a retry count has arrived since. */
    boolean awaitingRetry;

    long awaitingRetryStartNanos;

    /** Whether a server has answered a call, and so accepted the connection's credential. */
    boolean served;

    /** The last of its thread's check periods in which the client sent a call. */
    long lastActivePeriod = -1;

    Session(long id, OpenSession identity, Client client, RequestBudget.Account account) {
        this.id = id;
        this.identity = identity;
        this.client = client;
        this.account = account;
    }

    boolean isGoClient() {
        return profile == ClientProfile.GO;
    }

    boolean isRustClient() {
        return nextRustCallId > 0;
    }
}
