package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.ClientRequest.GetXAttrs;
import org.keelfs.metadata.api.ClientRequest.RemoveXAttr;
import org.keelfs.metadata.api.ClientRequest.SetXAttr;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.ExtendedAttribute;

class XAttrCallsTest extends NamespaceFixture {
    @Test
    void journalsOnlyTheChangeAndKeepsTheAttributesOfVersion1() {
        featureVersion = new FeatureVersion();
        List<ExtendedAttribute> expected = new ArrayList<>();
        for (int index = 0; index < 30; index++) {
            expected.addFirst(createAttribute("a" + index, 16_000));
            call(new SetXAttr("/", expected.getFirst(), true, false));
        }
        assertThat(records).noneMatch(record -> record.getNamespace().hasUpdateXattr());

        featureVersion.raiseTo(FeatureVersion.V2);
        // The two names have the same hash.
        call(new SetXAttr("/", createAttribute("Aa", 1), true, false));
        call(new SetXAttr("/", createAttribute("BB", 2), true, false));
        assertThat(records.getLast().getSerializedSize()).isLessThan(100);
        assertRefused(ErrorKind.IO, new SetXAttr("/", createAttribute("excess", 1), true, false));
        call(new RemoveXAttr("/", createAttribute("Aa", 0)));
        expected.addFirst(createAttribute("BB", 2));

        failOver();
        assertThat(call(new GetXAttrs("/", List.of()))).isEqualTo(expected);
    }

    private static ExtendedAttribute createAttribute(String name, int valueBytes) {
        return new ExtendedAttribute(ExtendedAttribute.Namespace.USER, name, ByteString.copyFrom(new byte[valueBytes]));
    }
}
