package org.keelfs.gateway.http;

import java.io.IOException;
import java.net.SocketOption;
import java.net.StandardSocketOptions;
import java.nio.channels.NetworkChannel;
import java.time.Duration;
import jdk.net.ExtendedSocketOptions;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.keelfs.core.libc.TcpOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the kernel end the connection of a change if the client's machine does not answer TCP's probes, one each second. A partition
 * also hides the client's disconnect, and the change would otherwise take effect after it, over the client's later ones.
 */
final class KeepAliveProbes {
    private static final Logger LOG = LoggerFactory.getLogger(KeepAliveProbes.class);

    /** With the second before the first probe, this is the shortest timeout of a known client, which is pyarrow's. */
    private static final int MAX_LOST_COUNT = 2;

    /** A long upload outlasts a longer interruption, until its body has been read. */
    private static final int MAX_LOST_COUNT_OF_LONG_UPLOAD = 9;

    private static final long LONG_UPLOAD_BYTES = 5 << 20;

    private KeepAliveProbes() {}

    static void startProbes(Request request) {
        if (!RequestLimits.isRead(request)) {
            setOption(request, ExtendedSocketOptions.TCP_KEEPIDLE, 1);
            setOption(request, ExtendedSocketOptions.TCP_KEEPINTERVAL, 1);
            setOption(
                    request,
                    ExtendedSocketOptions.TCP_KEEPCOUNT,
                    isLongUpload(request) ? MAX_LOST_COUNT_OF_LONG_UPLOAD : MAX_LOST_COUNT);
            setOption(request, StandardSocketOptions.SO_KEEPALIVE, true);
        }
    }

    static void finishBody(Request request) {
        if (isLongUpload(request)) {
            setOption(request, ExtendedSocketOptions.TCP_KEEPCOUNT, MAX_LOST_COUNT);
        }
    }

    /** TCP sends no probe while bytes are unacknowledged, so those of an early response must take the probes' place. */
    static void limitRetransmissions(Request request) {
        TcpOptions.setUserTimeout(getChannel(request), Duration.ofSeconds(MAX_LOST_COUNT));
    }

    static void stopProbes(Request request) {
        if (!RequestLimits.isRead(request)) {
            setOption(request, StandardSocketOptions.SO_KEEPALIVE, false);
        }
    }

    private static boolean isLongUpload(Request request) {
        return request.getLength() > LONG_UPLOAD_BYTES || request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING);
    }

    private static NetworkChannel getChannel(Request request) {
        EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
        while (endPoint instanceof EndPoint.Wrapper wrapper) {
            endPoint = wrapper.unwrap();
        }
        return (NetworkChannel) endPoint.getTransport();
    }

    private static <T> void setOption(Request request, SocketOption<T> option, T value) {
        try {
            getChannel(request).setOption(option, value);
        } catch (IOException e) {
            LOG.debug("Cannot set {} of a closed connection", option, e);
        }
    }
}
