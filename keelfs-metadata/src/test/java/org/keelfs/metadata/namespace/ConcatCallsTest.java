package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.GetContentSummary;
import org.keelfs.metadata.api.ContentSummary;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Quota;

class ConcatCallsTest extends NamespaceFixture {
    @Test
    void refusesReservedPaths() {
        writeFile("/target", 1);
        writeFile("/source", 1);
        String root = "/.reserved/.inodes/" + getStatus("/").fileId();
        assertRefused(ErrorKind.IO, new Concat("/target", List.of(root + "/source")));
        assertRefused(ErrorKind.IO, new Concat(root + "/target", List.of("/source")));
    }

    /** Updating the ancestors for each source writes more words than the undo log holds. */
    @Test
    void updatesTheAncestorsOnceForAllSources() {
        maxBlockCount = 1000;
        failOver();
        String directory = "/d".repeat(990);
        List<String> paths = IntStream.range(0, 400)
                .mapToObj(index -> directory + "/" + index)
                .toList();
        paths.forEach(path -> writeFile(path, 1));
        recordsUndo = true;

        call(new Concat(paths.getFirst(), paths.subList(1, paths.size())));

        assertThat(call(new GetContentSummary("/"))).isEqualTo(new ContentSummary(400, 1, 991, 1200, Quota.NONE));
        assertThat(image.blocks().getUndoLog().tryUndoRecords(records.size() - 1, records.size()))
                .isTrue();
    }
}
