package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.GetListing;
import org.keelfs.metadata.api.ClientRequest.ListOpenFiles;
import org.keelfs.metadata.api.DirectoryListing;
import org.keelfs.metadata.api.OpenFileListing;

class ListingTest extends NamespaceFixture {
    private static final int PAGE_SIZE = 3;

    @Test
    void countsTheEntriesAfterEachPageOfAChangingDirectory() {
        NavigableSet<String> names = new TreeSet<>();
        for (int index = 0; index < 30_000; index += 2) {
            names.add(Integer.toString(index));
            makeDirectory("/d/" + index, 0755);
        }
        Random random = new Random(1);
        for (int step = 0; step < 5000; step++) {
            String startAfter = step == 0 ? "1" : Integer.toString(random.nextInt(30_000));
            GetListing request = new GetListing("/d", ByteString.copyFromUtf8(startAfter), false);
            var concurrentResult = service.tryQuery(createContext(), request);
            DirectoryListing listing = call(request).orElseThrow();
            assertThat(listing.remainingCount())
                    .isEqualTo(Math.max(0, names.tailSet(startAfter, false).size() - PAGE_SIZE));
            if (concurrentResult != null) {
                assertThat(concurrentResult.value()).contains(listing);
            }

            String name = Integer.toString(random.nextInt(30_000));
            if (names.remove(name)) {
                call(new Delete("/d/" + name, true));
            } else {
                names.add(name);
                makeDirectory("/d/" + name, 0755);
            }
        }
    }

    @Test
    void searchesManyOpenFilesInSeveralSlices() {
        for (int index = 0; index < 200; index++) {
            call(createRequest("/d".repeat(500) + "/" + index, false));
        }
        call(createRequest("/other/file", false));

        CompletableFuture<Object> answer = submit(new ListOpenFiles(0, "/other"));
        assertThat(answer).isNotDone();
        assertThat(((OpenFileListing) simulation.awaitResult(answer)).entries())
                .extracting(OpenFileListing.Entry::path)
                .containsExactly("/other/file");
    }
}
