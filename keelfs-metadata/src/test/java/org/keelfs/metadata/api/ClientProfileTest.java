package org.keelfs.metadata.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientProfileTest {
    /** Byte 6 of a Java id starts with 4, and so does byte 7 of a Rust id. */
    @ParameterizedTest
    @CsvSource({
        "0x4000, , JAVA",
        "0x0040, , RUST",
        "0x4040, , JAVA_OR_RUST",
        "0x4040, CONFIGURED_JAVA, CONFIGURED_JAVA",
        "0x4040, RUST, RUST",
        "0x4040, GATEWAY, GATEWAY",
        "0x4000, CONFIGURED_JAVA, CONFIGURED_JAVA",
        "0x4000, RUST, JAVA",
        "0x0040, CONFIGURED_JAVA, RUST"
    })
    void followsADeclarationUnlessTheClientIdContradictsIt(
            long clientIdHigh, ClientProfile declared, ClientProfile expected) {
        assertThat(ClientProfile.identifyCaller(declared, clientIdHigh, Long.MIN_VALUE, 0))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"0x3031323334353637, GO", "0x30313233343536ff, OTHER"})
    void identifiesAClientWithoutARetryCountOnEveryPort(long clientIdLow, ClientProfile expected) {
        assertThat(ClientProfile.identifyCaller(ClientProfile.CONFIGURED_JAVA, 0x6162636465666748L, clientIdLow, -1))
                .isEqualTo(expected);
    }
}
