package org.keelfs.hdfs.reader;

import java.util.Collections;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.keelfs.metadata.api.AttemptNumbers;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.lease.ClientLibrary;

/** Identifies the library of a client, which a read does not name, from its client id and earlier calls. Thread-safe. */
final class ClientClassifier {
    private final Set<UUID> javaClientIds = Collections.newSetFromMap(ReaderKey.createTable());
    private final Set<UUID> wholeFilePrefetchClientIds = Collections.newSetFromMap(ReaderKey.createTable());

    /**
     * Go's id is 16 letters and digits. Java's is a random UUID, and Rust's is one with little-endian fields. One Java id in 16
     * fits both forms, and counts as Rust's until the client sends a retry count above 0 or makes a call that only Java
     * makes. Their first calls can be equal in every byte.
     */
    ClientLibrary classifyCall(CallContext context, ClientRequest<?> request) {
        if (context.retryCount() < 0) {
            return isAlphanumeric(context.clientIdHigh()) && isAlphanumeric(context.clientIdLow())
                    ? ClientLibrary.GO
                    : ClientLibrary.UNKNOWN;
        }
        UUID clientId = getClientId(context);
        if (request instanceof GetBlockLocations locations
                && locations.length() == GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH) {
            wholeFilePrefetchClientIds.add(clientId);
        }
        if ((context.clientIdHigh() & 0xf0) != 0x40 || clientId.variant() != 2) {
            return ClientLibrary.JAVA;
        }
        if (mayBeJava(context)
                && (AttemptNumbers.getClientRetryCount(context.retryCount()) > 0 || isJavaRequest(request))) {
            javaClientIds.add(clientId);
        }
        return javaClientIds.contains(clientId) ? ClientLibrary.JAVA : ClientLibrary.RUST;
    }

    /** Returns whether a client that is classified as Rust's can be Java's. */
    static boolean mayBeJava(CallContext context) {
        return getClientId(context).version() == 4;
    }

    /** Returns whether the client has opened a stream with the prefetch size of the generated configuration. */
    boolean prefetchesWholeFiles(CallContext context) {
        return wholeFilePrefetchClientIds.contains(getClientId(context));
    }

    private static boolean isJavaRequest(ClientRequest<?> request) {
        return switch (request) {
            case GetBlockLocations locations -> locations.offset() != 0 || locations.length() != Long.MAX_VALUE;
            case ClientRequest.RenewLease renewal -> ClientLibrary.of(renewal.clientName()) == ClientLibrary.JAVA;
            case ClientRequest.Create create -> ClientLibrary.of(create.clientName()) == ClientLibrary.JAVA;
            case ClientRequest.Append append -> ClientLibrary.of(append.clientName()) == ClientLibrary.JAVA;
            default -> false;
        };
    }

    private static UUID getClientId(CallContext context) {
        return new UUID(context.clientIdHigh(), context.clientIdLow());
    }

    private static boolean isAlphanumeric(long bytes) {
        return IntStream.range(0, Long.BYTES)
                .map(index -> (byte) (bytes >> (index * Byte.SIZE)))
                .allMatch(value -> value > 0 && Character.isLetterOrDigit(value));
    }
}
