package org.keelfs.gateway.webhdfs;

import static org.assertj.core.api.Assertions.assertThatIOException;

import org.junit.jupiter.api.Test;

class JsonResponsesTest {
    /** Hadoop's client returns null for a file with CRC32 and CRC32C blocks. */
    @Test
    void explainsAMissingChecksum() {
        assertThatIOException()
                .isThrownBy(() -> JsonResponses.convertChecksum(null))
                .withMessageContaining("checksum types");
    }
}
