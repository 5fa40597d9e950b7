package org.keelfs.hdfs.router;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.BitSet;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.proto.OpenSession;

/** The router's state of one client connection. */
final class Session {
    /** The client's socket. No method calls the {@link CallForwarder} before it returns. */
    interface Client {
        void sendError(RoutedCall call, ErrorKind kind, String message);

        /** Sends a response frame that was stored for a retry. */
        void sendStoredResponse(byte[] frame);

        void closeWhenWritten();
    }

    final long id;
    final OpenSession identity;
    final Client client;
    final RequestBudget.Account account;
    /** In the order of arrival. */
    final Int2ObjectLinkedOpenHashMap<RoutedCall> callsById = new Int2ObjectLinkedOpenHashMap<>(4);
    /** The indexes of the servers on which the session is open. */
    final BitSet openServers = new BitSet();

    /** The last period without a reachable active server in which the client was sent to its next address. */
    long redirectedCutOffNumber = -1;

    /** The last of its thread's check periods in which the client sent a call. */
    long lastActivePeriod = -1;

    Session(long id, OpenSession identity, Client client, RequestBudget.Account account) {
        this.id = id;
        this.identity = identity;
        this.client = client;
        this.account = account;
    }
}
