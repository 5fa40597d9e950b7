package org.keelfs.hdfs.router;

import static org.keelfs.metadata.api.CallOrigin.NO_POSITION;

import org.jspecify.annotations.Nullable;
import org.keelfs.hdfs.rpc.RpcCall;
import org.keelfs.metadata.api.AttemptNumbers;

/** A call that the router has read and not yet answered. Only {@link CallForwarder} changes it. */
final class RoutedCall {
    /** What the router must know about a method. */
    enum Kind {
        /** It may be repeated under any identity. */
        QUERY,
        CHANGE,
        /** An action of {@code dfsadmin}, which retries nothing. */
        ADMIN,
        /** It asks about the server at the address that the client used, as {@code haadmin} does. */
        SERVER_STATUS;

        static Kind ofMethod(String name) {
            if (RpcCall.isServerStatusQuery(name)) {
                return SERVER_STATUS;
            }
            return switch (name) {
                case "saveNamespace", "setSafeMode", "refreshUserToGroupsMappings" -> ADMIN;
                default -> RpcCall.isQuery(name) ? QUERY : CHANGE;
            };
        }
    }

    final Session session;
    final int callId;
    final Kind kind;
    /** The client's frame, without its length prefix. */
    final byte[] request;

    /** The client's own count, which is negative if it sends none. */
    int retryCount;

    long arrivalNanos;

    /** Of a change; see {@link BacklogClock}. */
    long dueNanos;

    /** Of a change, the time from {@link #dueNanos} to its last attempt. */
    int ageMillis;

    /** See {@link ArrivalPositions}. */
    long arrivalPosition = NO_POSITION;

    int sendCount;
    /** The number of the last attempt. Only its response counts. */
    int attemptNumber;
    /** The server that has the last attempt, or {@link ServerSelector#NONE} while the call is held. */
    int serverIndex = ServerSelector.NONE;
    /** Whether an attempt got no answer, so that it may have taken effect. */
    boolean outcomeUnknown;

    long holdStartNanos;
    /** The message of the last RetriableException. */
    @Nullable
    String refusalMessage;
    /** Since when the active server has refused it in its current state, if {@link #refusalMessage} is set. */
    long firstRefusalNanos;

    /** Whether the client has been told to retry, and its retry has not arrived yet. */
    boolean detached;

    long detachNanos;
    /** The response that arrived while the call was detached. */
    byte @Nullable [] response;

    RoutedCall(Session session, int callId, int retryCount, Kind kind, byte[] request) {
        this.session = session;
        this.callId = callId;
        this.retryCount = retryCount;
        this.kind = kind;
        this.request = request;
    }

    /** Returns whether a Java client that pings will retry the call after a retryable error. */
    boolean isRetriedByClient() {
        return retryCount >= 0 && (kind == Kind.QUERY || kind == Kind.CHANGE);
    }

    /** Returns whether the server has last refused the call for a time that it limits itself, as it does for Java's reads. */
    boolean isInBoundedWait() {
        return refusalMessage != null && refusalMessage.startsWith(AttemptNumbers.BOUNDED_WAIT_MESSAGE_PREFIX);
    }

    boolean isInFlight() {
        return serverIndex != ServerSelector.NONE;
    }

    /** Returns whether the router had just started, so that nothing bounds how long ago a duplicate may have run. */
    boolean hasUnknownDelay() {
        return arrivalPosition == NO_POSITION
                && kind == Kind.CHANGE
                && session.profile.mayDuplicateCallsAcrossRouters();
    }

    boolean mayTakeEffect() {
        return kind == Kind.CHANGE && (outcomeUnknown || isInFlight());
    }

    /**
     * Returns whether the client may be sent to another address. There, only the Java client keeps the call's identity: Rust and C++
     * take a new call id, and a Go call is identified by its connection.
     */
    boolean canRedirect() {
        return !mayTakeEffect() || retryCount > 0;
    }
}
