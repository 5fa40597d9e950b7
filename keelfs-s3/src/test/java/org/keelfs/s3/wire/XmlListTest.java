package org.keelfs.s3.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class XmlListTest {
    @Test
    void parsesAThousandKeysOfEscapedCharacters() throws S3Exception {
        String item = "<Object><Key>" + "&amp;".repeat(1024) + "</Key></Object>";
        byte[] document = ("<Delete>" + item.repeat(1000) + "</Delete>").getBytes(UTF_8);

        assertThat(XmlList.parseList(document, "Object", 1000).items())
                .hasSize(1000)
                .containsOnly(Map.of("Key", "&".repeat(1024)));
    }
}
