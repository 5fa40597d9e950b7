package org.keelfs.core.net;

import java.net.InetSocketAddress;

/** A node's host and the first of its consecutive ports. */
public record NodeAddress(String host, int port) {
    private static final int MAX_PORT = 65_536 - Port.METADATA_SERVER_PORT_COUNT;

    public NodeAddress {
        if (host.isBlank() || port < 1 || port > MAX_PORT) {
            throw new IllegalArgumentException(
                    "expected host:port with a port from 1 to " + MAX_PORT + ", got '" + host + ":" + port + "'");
        }
    }

    /** Parses {@code host:port}. */
    public static NodeAddress parse(String text) {
        int colonIndex = text.lastIndexOf(':');
        String portText = text.substring(colonIndex + 1).strip();
        if (colonIndex < 0 || !portText.matches("[0-9]{1,5}")) {
            throw new IllegalArgumentException("expected host:port, got '" + text + "'");
        }
        return new NodeAddress(text.substring(0, colonIndex).strip(), Integer.parseInt(portText));
    }

    public int getPort(Port listener) {
        return port + listener.getOffset();
    }

    /** Resolves the host name, which can block. */
    public InetSocketAddress resolve(Port listener) {
        return new InetSocketAddress(host, getPort(listener));
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
