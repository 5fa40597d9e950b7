package org.keelfs.hdfs.warmup;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.hdfs.router.RouterSpec;
import org.keelfs.hdfs.transfer.WireFormat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the probes of a warm-up on an ephemeral loopback port, because the scratch server's storage nodes do not exist. */
public final class ProbeResponder implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(ProbeResponder.class);
    private static final int READ_TIMEOUT_MILLIS = 200;

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));

    public ProbeResponder() throws IOException {
        Thread.ofPlatform().name("warm-up-probes").daemon().start(this::answerProbes);
    }

    public NodeAddress getAddress() {
        return RouterSpec.getLoopbackAddress(listener.getLocalPort());
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void answerProbes() {
        while (!listener.isClosed()) {
            try (Socket socket = listener.accept()) {
                socket.setSoTimeout(READ_TIMEOUT_MILLIS);
                socket.getInputStream().skipNBytes(WireFormat.encodeProbe().remaining());
                BlockOpResponseProto.newBuilder()
                        .setStatus(Status.SUCCESS)
                        .build()
                        .writeDelimitedTo(socket.getOutputStream());
            } catch (IOException e) {
                LOG.debug("A probe of the warm-up got no response: {}", e.toString());
            }
        }
    }
}
