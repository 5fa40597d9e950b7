package org.keelfs.test.blackbox.history;

/** A request and its reply. Times are microseconds since the epoch, from one monotonic clock. */
public record Operation(String client, long startMicros, long endMicros, Request request, Reply reply) {
    /** Part of the name of each client that uses a router on its own machine. */
    public static final String LOCAL_ROUTER_TAG = "local-router";

    public Request.Kind kind() {
        return request.kind();
    }

    public Reply.Outcome outcome() {
        return reply.outcome();
    }

    public boolean succeeded() {
        return outcome() == Reply.Outcome.OK;
    }

    /** Returns whether the client sends each call once to one server, instead of retrying and failing over. */
    public boolean usesPinnedClient() {
        ClientType type = clientType();
        return type == ClientType.PINNED || type == ClientType.WAITING;
    }

    public boolean usesLocalRouter() {
        return client.contains(LOCAL_ROUTER_TAG);
    }

    public ClientType clientType() {
        return ClientType.parseName(client);
    }

    public long durationMicros() {
        return endMicros - startMicros;
    }

    /** Returns the time by which the call has had its effect, if it ever has one. */
    public long effectDeadlineMicros() {
        return outcome() == Reply.Outcome.UNKNOWN ? Long.MAX_VALUE : endMicros;
    }
}
