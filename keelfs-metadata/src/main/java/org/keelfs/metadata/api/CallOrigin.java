package org.keelfs.metadata.api;

/**
 * What distinguishes calls beyond their client id and call id, which two Go clients can share. 0 means unknown.
 *
 * @param requestHash a hash of the user, the method and the request
 * @param connectionId the router's random id of the client connection on which the call was first sent
 * @param sessionId this server's id of the connection that carries this attempt
 * @param routerId identifies the address to which the client sent this attempt
 */
public record CallOrigin(int requestHash, int connectionId, long sessionId, int routerId) {
    public static final CallOrigin UNKNOWN = new CallOrigin(0, 0, 0);

    public CallOrigin(int requestHash, int connectionId, long sessionId) {
        this(requestHash, connectionId, sessionId, 0);
    }
}
