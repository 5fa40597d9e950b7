package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.AddBlock;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.Fsync;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.GetListing;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.ClientRequest.Rename;
import org.keelfs.metadata.api.ClientRequest.Rename2;
import org.keelfs.metadata.api.ClientRequest.SetPermission;
import org.keelfs.metadata.api.ClientRequest.SetReplication;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.namespace.read.QueryResult;

class InodeVersionsTest extends NamespaceFixture {
    private static final List<String> PATHS =
            List.of("/a", "/b", "/a/x", "/a/y", "/b/x", "/a/x/f", "/a/x/g", "/b/x/f", "/a/y/f");

    /** An open that fails has no result, and is answered by the apply thread. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void namesEveryEditThatChangesAResult(int seed) {
        Random random = new Random(seed);
        List<ClientRequest<?>> queries = new ArrayList<>(List.of(new GetListing("/", ByteString.EMPTY, true)));
        for (String path : PATHS) {
            queries.add(new GetFileInfo(path, true, false));
            queries.add(new GetListing(path, ByteString.EMPTY, true));
            queries.add(new GetBlockLocations(path, 0, Long.MAX_VALUE));
        }
        CallContext context = createContext();
        Object[] previousValues = new Object[queries.size()];
        for (int step = 0; step < 2000; step++) {
            int previousRecordCount = step == 0 ? -1 : records.size();
            ClientRequest<?> change = drawChange(random);
            simulation.runFor(Duration.ofMillis(1));
            var _ = submit(change);
            for (int index = 0; index < queries.size(); index++) {
                QueryResult<?> result = service.tryQuery(context, queries.get(index));
                if (result != null && !result.value().equals(previousValues[index])) {
                    assertThat(result.transactionId())
                            .as("%s after %s", queries.get(index), change)
                            .isBetween(previousRecordCount + 1L, (long) records.size());
                }
                previousValues[index] = result == null ? null : result.value();
            }
        }
    }

    @Test
    void ignoresEditsElsewhereInTheTree() {
        makeDirectory("/output", 0755);
        writeFile("/input/f", 1);
        long lastRelevantId = records.size();

        writeFile("/output/f", 1);
        call(new Rename("/output/f", "/output/g"));
        call(new Delete("/output/g", false));

        assertThat(service.tryQuery(createContext(), new GetBlockLocations("/input/f", 0, 1))
                        .transactionId())
                .isEqualTo(lastRelevantId);
        assertThat(service.tryQuery(createContext(), new GetListing("/input", ByteString.EMPTY, false))
                        .transactionId())
                .isEqualTo(lastRelevantId);
    }

    private ClientRequest<?> drawChange(Random random) {
        String path = PATHS.get(random.nextInt(PATHS.size()));
        String otherPath = PATHS.get(random.nextInt(PATHS.size()));
        QueryResult<LocatedBlocks> located = service.tryQuery(createContext(), new GetBlockLocations(path, 0, 1));
        BlockVersion last = located == null || located.value().lastBlock() == null
                ? null
                : withLength(located.value().lastBlock().block(), BLOCK_SIZE);
        return switch (random.nextInt(18)) {
            case 0, 1 -> new Mkdirs(path, 0755, true);
            case 2, 3 -> createRequest(path, true);
            case 4, 5, 6 -> new AddBlock(path, 0, WRITER, last, List.of());
            case 7, 8 -> new Complete(path, 0, WRITER, last);
            case 9 -> new Fsync(path, 0, WRITER, random.nextLong(BLOCK_SIZE));
            case 10 -> new Rename2(path, otherPath, true, false);
            case 11 -> new Rename(path, otherPath);
            case 12 -> new Delete(path, true);
            case 13 -> new SetPermission(path, random.nextInt(01000));
            case 14 -> new SetReplication(path, random.nextInt(1, 4));
            case 15 -> new Append(path, WRITER, true);
            case 16 -> new Concat(path, List.of(otherPath));
            default -> new Truncate(path, 0, WRITER);
        };
    }

    @Test
    void doesNotFollowTheFreeListFromADeletedInode() {
        makeDirectory("/a/b/c", 0755);
        int inode = (int) getStatus("/a").fileId();
        call(new Delete("/a", true));

        assertThat(image.namespace().getInodes().getParent(inode)).isZero();
    }
}
