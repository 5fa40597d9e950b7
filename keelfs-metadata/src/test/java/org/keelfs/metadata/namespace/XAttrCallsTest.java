package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.GetXAttrs;
import org.keelfs.metadata.api.ClientRequest.RemoveXAttr;
import org.keelfs.metadata.api.ClientRequest.SetXAttr;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.ExtendedAttribute;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.SetXAttrsEdit;
import org.keelfs.metadata.namespace.proto.StoredXAttr;
import org.keelfs.metadata.namespace.proto.StoredXAttrs;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.table.NativeTableMemory;

class XAttrCallsTest extends NamespaceFixture {
    @AutoClose
    private final NativeTableMemory memory = new NativeTableMemory();

    @Test
    void refusesAConcatWhoseSourcesHaveTooManyAttributeBytes() {
        maxBlockCount = 100;
        List<String> paths = writeFilesWithLargeAttributes(33);
        writeFile("/d/target", 1);

        assertRefused(ErrorKind.IO, new Concat("/d/target", paths));
        call(new Concat("/d/target", paths.subList(0, 32)));

        assertThat(getStatus("/d/target").length()).isEqualTo(33);
    }

    /** Updating the allocator's header for each cell writes more words than the undo log holds. */
    @Test
    void freesEachCellOfAnAttributeWithOneWrite() {
        List<String> _ = writeFilesWithLargeAttributes(64);
        recordsUndo = true;

        call(new Delete("/d", true));

        assertThat(image.blocks().getUndoLog().tryUndoRecords(records.size() - 1, records.size()))
                .isTrue();
    }

    private List<String> writeFilesWithLargeAttributes(int fileCount) {
        failOver(StateImage.replay(records, memory));
        List<String> paths =
                IntStream.range(0, fileCount).mapToObj(index -> "/d/" + index).toList();
        for (String path : paths) {
            writeFile(path, 1);
            for (int index = 0; index < Limits.MAX_XATTR_COUNT; index++) {
                call(new SetXAttr(path, createAttribute("a" + index, 16_000), true, false));
            }
        }
        return paths;
    }

    @Test
    void journalsOnlyTheChangeAndKeepsTheAttributesOfVersion1() {
        List<ExtendedAttribute> expected = new ArrayList<>();
        StoredXAttrs.Builder stored = StoredXAttrs.newBuilder();
        for (int index = 0; index < 30; index++) {
            expected.addFirst(createAttribute("a" + index, 16_000));
            stored.addAttributes(
                    0, StoredXAttr.newBuilder().setName("a" + index).setValue(ByteString.copyFrom(new byte[16_000])));
        }
        EditRecord version1Record = EditRecord.newBuilder()
                .setNamespace(NamespaceEdit.newBuilder()
                        .setSetXattrs(SetXAttrsEdit.newBuilder()
                                .setInode(DirectoryTree.ROOT)
                                .setAttributes(stored)))
                .build();
        records.add(version1Record);
        failOver();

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
