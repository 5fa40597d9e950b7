package org.keelfs.core.net;

import java.net.InetSocketAddress;
import java.util.regex.Pattern;

/** A node's host and the first of its consecutive ports. */
public record NodeAddress(String host, int port) {
    private static final int MAX_PORT = 65_536 - Port.METADATA_SERVER_PORT_COUNT;

    /** Other nodes and clients connect to the host, so the wildcard addresses are not valid. */
    private static final Pattern HOST = Pattern.compile("(?!0\\.0\\.0\\.0$|\\[::]$)([\\w.-]+|\\[[\\p{XDigit}:.]+])");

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
        String host = text.substring(0, colonIndex).strip();
        if (!HOST.matcher(host).matches() || isAmbiguousIpv4Address(host)) {
            throw new IllegalArgumentException(
                    "expected a host name, an IPv4 address or an IPv6 address in brackets, got '" + host + "'");
        }
        return new NodeAddress(host, Integer.parseInt(portText));
    }

    /** Java reads {@code 10.1.2} as {@code 10.1.0.2}, and programs disagree on whether a leading zero means octal. */
    public static boolean isAmbiguousIpv4Address(String host) {
        return host.matches("[0-9.]+") && !host.matches("((0|[1-9][0-9]{0,2})\\.){3}(0|[1-9][0-9]{0,2})");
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
