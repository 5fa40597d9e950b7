package org.keelfs.cli.config;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The names by which a URI can refer to a host. Hadoop selects a client's retry policy by that text. */
final class HostAliases {
    private static final Set<String> LOOPBACK_NAMES = Set.of("127.0.0.1", "localhost");

    private HostAliases() {}

    /** Returns {@code host}, the names that {@code resolver} returns for it, and the short form of each. */
    static Set<String> listAliases(String host, Function<String, List<String>> resolver) {
        return Stream.concat(Stream.of(host), resolver.apply(host).stream())
                .flatMap(HostAliases::expandName)
                .collect(Collectors.toSet());
    }

    /** Returns the IPv4 addresses and canonical names of {@code host} in this machine's name service, or none if it is unknown. */
    static List<String> resolveHost(String host) {
        try {
            return Arrays.stream(InetAddress.getAllByName(host))
                    .flatMap(address -> Stream.of(address.getHostAddress(), address.getCanonicalHostName()))
                    .filter(name -> !name.contains(":"))
                    .toList();
        } catch (UnknownHostException _) {
            return List.of();
        }
    }

    /** The resolver of every caller but the {@code client-conf} command, because the name service can be slow. */
    static List<String> resolveNothing(String host) {
        return List.of();
    }

    private static Stream<String> expandName(String name) {
        if (LOOPBACK_NAMES.contains(name)) {
            return LOOPBACK_NAMES.stream();
        }
        int dotIndex = name.indexOf('.');
        return dotIndex <= 0 || InetAddresses.isUriInetAddress(name)
                ? Stream.of(name)
                : Stream.of(name, name.substring(0, dotIndex));
    }
}
