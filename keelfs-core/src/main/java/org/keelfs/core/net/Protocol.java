package org.keelfs.core.net;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * An internal wire protocol. Both ends must name the same {@code name} and {@code version}, so a change of
 * either prevents a rolling upgrade. New messages depend on {@link Connection#getWireVersion} instead.
 *
 * @param maxMessageBytes a larger message closes its connection
 * @param <C> the messages that the connecting side sends
 * @param <S> the messages that the listening side sends
 */
public record Protocol<C extends MessageLite, S extends MessageLite>(
        String name,
        int version,
        Port port,
        Parser<C> clientMessageParser,
        Parser<S> serverMessageParser,
        int maxMessageBytes) {}
