package org.keelfs.hdfs.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;

/** The addresses are from the ranges reserved for documentation, and no socket is opened. */
class TrustedNetworksTest {
    @Test
    void refusesNonLoopbackListenerUnlessNetworksAreListed() {
        assertThatThrownBy(() -> TrustedNetworks.forListener(createAddress("192.0.2.1"), Configuration.of(Map.of())))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("192.0.2.1", "access.trusted-networks");
    }

    @ParameterizedTest
    @CsvSource({
        "192.0.2.127, true",
        "192.0.2.128, false",
        "127.0.0.1, true",
        "2001:db8:1::9, true",
        "2001:db8:2::9, false"
    })
    void admitsListedNetworksAndLoopback(String peer, boolean expected) {
        TrustedNetworks networks = createNetworks(" 192.0.2.0/25 , 2001:db8:1::/48");

        assertThat(networks.contains(createAddress(peer))).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"192.0.2.0", "192.0.2.0/33", "example/8", "192.0.2.0/"})
    void rejectsMalformedNetwork(String text) {
        assertThatThrownBy(() -> createNetworks(text))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining(text);
    }

    private static TrustedNetworks createNetworks(String text) {
        return TrustedNetworks.forListener(
                createAddress("192.0.2.1"), Configuration.of(Map.of("access.trusted-networks", text)));
    }

    private static InetSocketAddress createAddress(String literal) {
        return new InetSocketAddress(InetAddress.ofLiteral(literal), 8020);
    }
}
