package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.GetXAttrs;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.ClientRequest.RemoveXAttr;
import org.keelfs.metadata.api.ClientRequest.SetXAttr;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.ExtendedAttribute;
import org.keelfs.metadata.api.ExtendedAttribute.Namespace;

class TruncateMarkersTest extends NamespaceFixture {
    @BeforeEach
    void writeThreeBlocks() {
        writeFile("/f", 3 * BLOCK_SIZE);
    }

    @Test
    void changesWithEachTruncateButNotWithGrowthOrAFailover() {
        assertThat(getMarker()).isEqualTo(TruncateMarkers.NONE);
        truncateFile(2 * BLOCK_SIZE);
        long firstMarker = getMarker();
        assertThat(firstMarker).isNotEqualTo(TruncateMarkers.NONE);

        writeFile("/tail", 1);
        call(new Concat("/f", List.of("/tail")));
        failOver();
        assertThat(getMarker()).isEqualTo(firstMarker);
        failOver(image.copyThroughCheckpoint());
        assertThat(call(new GetFileInfo("/f", true, true))
                        .orElseThrow()
                        .locations()
                        .truncateMarker())
                .isEqualTo(firstMarker);

        truncateFile(2 * BLOCK_SIZE);
        assertThat(getMarker()).isNotIn(TruncateMarkers.NONE, firstMarker);
    }

    @Test
    void neverRepeatsForCutsInOneBlockOrToZero() {
        List<Long> markers = new ArrayList<>(List.of(TruncateMarkers.NONE));
        for (long newLength : new long[] {900, 800, 700, 0}) {
            truncateFile(newLength);
            markers.add(new TruncateMarkers(image.namespace())
                    .getMarker(image.namespace()
                            .getTree()
                            .findLinkedInode(getStatus("/f").fileId())));
        }

        assertThat(markers).doesNotHaveDuplicates();
    }

    @Test
    void isHiddenFromSuperusersAndLeavesEveryAttributeAvailable() {
        truncateFile(2 * BLOCK_SIZE);
        ExtendedAttribute marker = new ExtendedAttribute(Namespace.TRUSTED, "keelfs.truncate", ByteString.EMPTY);

        assertThat(call(new GetXAttrs("/f", List.of()))).isEmpty();
        assertRefused(ErrorKind.ACCESS_DENIED, new GetXAttrs("/f", List.of(marker)));
        assertRefused(ErrorKind.ACCESS_DENIED, new SetXAttr("/f", marker, true, true));
        assertRefused(ErrorKind.ACCESS_DENIED, new RemoveXAttr("/f", marker));
        for (int index = 0; index < Limits.MAX_XATTR_COUNT; index++) {
            call(createAttributeRequest(Namespace.TRUSTED, "name-" + index));
        }
        assertRefused(ErrorKind.IO, createAttributeRequest(Namespace.USER, "excess"));

        truncateFile(BLOCK_SIZE + 1);
        assertThat(call(new GetXAttrs("/f", List.of()))).hasSize(Limits.MAX_XATTR_COUNT);
    }

    @Test
    void truncatesAndRemovesAttributesWhileTheirTableIsFull() {
        List<String> paths =
                IntStream.range(0, 20).mapToObj(index -> "/" + index).toList();
        paths.forEach(path -> writeFile(path, 2));
        call(createAttributeRequest(Namespace.USER, "first"));
        for (int valueBytes : new int[] {16_000, 1}) {
            ExtendedAttribute attribute =
                    new ExtendedAttribute(Namespace.USER, "a", ByteString.copyFrom(new byte[valueBytes]));
            Object answer = Done.INSTANCE;
            for (int index = 0; answer == Done.INSTANCE; index++) {
                String path = "/filler/" + valueBytes + "/" + index;
                answer = simulation.awaitResult(submit(new Mkdirs(path, 0755, true)));
                answer = answer instanceof ClientException
                        ? answer
                        : simulation.awaitResult(submit(new SetXAttr(path, attribute, true, false)));
            }
        }
        assertRefused(ErrorKind.IO, createAttributeRequest(Namespace.USER, "excess"));

        for (String path : paths) {
            assertThat(call(new Truncate(path, 1, WRITER))).isTrue();
        }
        truncateFile(1);
        call(new RemoveXAttr(
                "/f", createAttributeRequest(Namespace.USER, "first").attribute()));

        assertThat(getMarker()).isNotEqualTo(TruncateMarkers.NONE);
    }

    private static SetXAttr createAttributeRequest(Namespace namespace, String name) {
        return new SetXAttr("/f", new ExtendedAttribute(namespace, name, ByteString.EMPTY), true, false);
    }

    private long getMarker() {
        return call(new GetBlockLocations("/f", 0, BLOCK_SIZE)).truncateMarker();
    }

    private void truncateFile(long newLength) {
        assertThat(call(new Truncate("/f", newLength, WRITER))).isTrue();
    }
}
