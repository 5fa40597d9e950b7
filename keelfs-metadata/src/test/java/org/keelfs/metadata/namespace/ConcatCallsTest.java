package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ForwardingSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.GetContentSummary;
import org.keelfs.metadata.api.ClientRequest.SetOwner;
import org.keelfs.metadata.api.ClientRequest.SetPermission;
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

    @Test
    void checksAccessToTheAncestorsOnceForAllSources() {
        makeDirectory("/ancestor/d", 0777);
        user = "dave";
        List<String> paths =
                IntStream.range(0, 10).mapToObj(index -> "/ancestor/d/" + index).toList();
        paths.forEach(path -> writeFile(path, 1));
        CallContext context = createContext();
        user = SUPERUSER;
        call(new SetOwner("/ancestor", null, "team"));
        call(new SetPermission("/ancestor", 0750));
        List<Object> checkedGroups = new ArrayList<>();
        Set<String> groups = new ForwardingSet<>() {
            @Override
            protected Set<String> delegate() {
                return Set.of("team");
            }

            @Override
            public boolean contains(Object group) {
                checkedGroups.add(group);
                return super.contains(group);
            }
        };

        call(context.withGroups(groups), new Concat(paths.getFirst(), paths.subList(1, paths.size())));

        assertThat(checkedGroups).containsOnlyOnce("team");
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
