package org.keelfs.hdfs.link;

/**
 * The frames of a link. A session is one client connection of the router. A receiver skips types that it does not know.
 *
 * <pre>
 * payload length (4 bytes) | type: the ordinal (1 byte) | session id (8 bytes) | payload
 * </pre>
 */
public enum LinkFrame {
    /** From the server, first: a {@code LinkChallenge}. */
    CHALLENGE,
    /** From the router, in reply: a {@code LinkHello}. It then sends nothing before the first {@link #STATE}. */
    HELLO,
    /** From the server, before it closes the link: the reason, in UTF-8. */
    REFUSAL,
    /** From the server, at each change and as a heartbeat: a {@code ServiceState}. */
    STATE,
    /** From the router: an {@code OpenSession}. */
    OPEN,
    /** From either end: the session has ended. The router may open its id again. */
    CLOSE,
    /** From the server: one whole frame of Hadoop RPC. From the router: the next bytes of the session's frames. */
    DATA,
    /** From the server: like {@link #DATA}, and the session sends no further response before an {@link #ACK}. */
    DATA_AWAITING_ACK,
    /** From the router: it has written the session's responses to the client's socket. */
    ACK,
    /** From an active server, before each {@link #STATE}: a committed position of its retry cache (8 bytes). */
    POSITION,
    /** From a secure cluster's local router: a client's SASL message, under an id of its own. The answer is a {@code SaslReply}. */
    SASL,
    /** From the server, to such a router: a new {@code SessionTicket} for the session. */
    TICKET,
    /** From the server: it has read this many further request bytes of the session (4 bytes). */
    CREDIT
}
