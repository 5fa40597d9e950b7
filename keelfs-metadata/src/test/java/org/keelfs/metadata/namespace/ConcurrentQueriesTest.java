package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.GetListing;
import org.keelfs.metadata.api.ClientRequest.Rename;
import org.keelfs.metadata.api.ClientRequest.Rename2;
import org.keelfs.metadata.api.ClientRequest.SetPermission;
import org.keelfs.metadata.api.DirectoryListing;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.namespace.read.QueryResult;

class ConcurrentQueriesTest extends NamespaceFixture {
    private static final int NUMBER_COUNT = 8;
    private static final int FILE_COUNT = 3;
    private static final int RESULT_COUNT = 100_000;

    private final AtomicBoolean readerStopped = new AtomicBoolean();

    /** Each edit replaces or renames a file, so every consistent state has the same number of files and "/d/0". */
    @Test
    void neverReturnsAHalfAppliedEdit() {
        for (int index = 0; index < FILE_COUNT; index++) {
            writeFile("/d/" + index, 2 * BLOCK_SIZE);
        }
        CallContext context = createContext();
        runBesideEdits(() -> checkQueries(context), () -> {
            writeFile("/new/" + "n".repeat(100), 2 * BLOCK_SIZE);
            call(new Rename2("/new/" + "n".repeat(100), "/d/0", true, false));
            call(new Rename("/d/1", "/d/" + "r".repeat(60)));
            call(new Rename("/d/" + "r".repeat(60), "/d/1"));
        });
    }

    @Test
    void listsADirectoryByIdWhileItIsRenamed() {
        makeDirectory("/a/b/c/child", 0755);
        GetListing request =
                new GetListing("/.reserved/.inodes/" + getStatus("/a/b/c").fileId(), ByteString.EMPTY, false);
        CallContext context = createContext();
        runBesideEdits(
                () -> {
                    for (int count = 0; count < RESULT_COUNT && !readerStopped.get(); count++) {
                        QueryResult<Optional<DirectoryListing>> listing = service.tryQuery(context, request);
                        if (listing != null) {
                            assertThat(listing.value()
                                            .orElseThrow()
                                            .entries()
                                            .getFirst()
                                            .name()
                                            .toStringUtf8())
                                    .isEqualTo("child");
                        }
                    }
                },
                () -> {
                    call(new Rename("/a/b/c", "/a/b/d"));
                    call(new Rename("/a/b/d", "/a/b/c"));
                });
    }

    @Test
    void answersWithinAnEditOnlyWhatItCannotAffect() {
        writeFile("/unrelated/f", 1);
        writeFile("/edited/f", 1);
        List<String> answeredPaths = new ArrayList<>();
        // The listener runs in the middle of the rename.
        image.namespace().setAccessChangeListener((_, _) -> {
            for (String path : List.of("/unrelated/f", "/unrelated/missing", "/edited/f", "/edited/g")) {
                if (service.tryQuery(createContext(), new GetFileInfo(path, false, false)) != null) {
                    answeredPaths.add(path);
                }
                if (service.tryQuery(createContext(), new GetBlockLocations(path, 0, 1)) != null) {
                    answeredPaths.add(path);
                }
            }
        });

        call(new Rename("/edited/f", "/edited/g"));

        assertThat(answeredPaths).containsExactly("/unrelated/f", "/unrelated/f");
    }

    @Test
    void leavesErrorsChangesAndUnlocatedBlocksToTheApplyThread() {
        BlockVersion block = writeFile("/f", 1);
        assertThat(service.tryQuery(createContext(), new GetBlockLocations("/f", 0, 1)))
                .isNotNull();
        assertThat(service.tryQuery(createContext(), new GetBlockLocations("/missing", 0, 1)))
                .isNull();
        assertThat(service.tryQuery(createContext(), new Delete("/f", false))).isNull();
        cluster.nodesByBlock.put(block.blockId(), new int[0]);
        assertThat(service.tryQuery(createContext(), new GetBlockLocations("/f", 0, 1)))
                .isNull();
    }

    /** Repeats {@code edits} until {@code queries} ends on another thread. */
    private void runBesideEdits(Runnable queries, Runnable edits) {
        CompletableFuture<Void> reader = CompletableFuture.runAsync(queries, Thread.ofPlatform()::start);
        try {
            while (!reader.isDone()) {
                edits.run();
                discardRecords();
            }
        } finally {
            readerStopped.set(true);
        }
        reader.join();
    }

    private void checkQueries(CallContext context) {
        int resultCount = 0;
        while (resultCount < RESULT_COUNT && !readerStopped.get()) {
            QueryResult<Optional<DirectoryListing>> listing =
                    service.tryQuery(context, new GetListing("/d", ByteString.EMPTY, false));
            if (listing != null) {
                assertThat(listing.value().orElseThrow().entries().stream()
                                .mapToLong(FileStatus::length)
                                .sum())
                        .isEqualTo(FILE_COUNT * 2 * BLOCK_SIZE);
                resultCount++;
            }
            QueryResult<Optional<FileStatus>> status = service.tryQuery(context, new GetFileInfo("/d/0", true, false));
            if (status != null) {
                assertThat(status.value().orElseThrow().locations().blocks()).hasSize(2);
            }
            QueryResult<LocatedBlocks> open =
                    service.tryQuery(context, new GetBlockLocations("/d/0", 0, 2 * BLOCK_SIZE));
            if (open != null) {
                assertThat(open.value().blocks()).hasSize(2);
                assertThat(open.value().fileLength()).isEqualTo(2 * BLOCK_SIZE);
                assertThat(open.value().underConstruction()).isFalse();
            }
        }
    }

    /**
     * Every file's length, mode and name are functions of one number, and its rows are constantly freed and reused by
     * files with other numbers. So a result that mixes two files or two states contradicts itself.
     */
    @Test
    void neverMixesFilesWhileRowsAreReused() {
        maxBlockCount = 100;
        failOver();
        CallContext context = createContext().withClientHost("remote");
        SplittableRandom random = new SplittableRandom(1);
        Runnable readers = () -> CompletableFuture.allOf(IntStream.range(0, 3)
                        .mapToObj(seed -> CompletableFuture.runAsync(
                                () -> checkNumberedFiles(context, new SplittableRandom(seed)),
                                Thread.ofPlatform()::start))
                        .toArray(CompletableFuture[]::new))
                .join();
        runBesideEdits(readers, () -> {
            int number = random.nextInt(NUMBER_COUNT);
            writeFile("/staged/f", getBlockCount(number) * BLOCK_SIZE - number);
            call(new SetPermission("/staged/f", 0600 + number));
            makeDirectory("/n/" + number % 2, 0755);
            call(new Rename2("/staged/f", getNumberedPath(number), true, false));
            if (random.nextInt(8) == 0) {
                call(new Delete("/n/" + random.nextInt(2), true));
            }
        });
    }

    private void checkNumberedFiles(CallContext context, SplittableRandom random) {
        for (int resultCount = 0; resultCount < RESULT_COUNT && !readerStopped.get(); ) {
            int number = random.nextInt(NUMBER_COUNT);
            QueryResult<LocatedBlocks> open =
                    service.tryQuery(context, new GetBlockLocations(getNumberedPath(number), 0, Long.MAX_VALUE));
            if (open != null) {
                checkNumberedBlocks(open.value(), number);
                resultCount++;
            }
            QueryResult<Optional<DirectoryListing>> listing =
                    service.tryQuery(context, new GetListing("/n/" + number % 2, ByteString.EMPTY, true));
            if (listing != null && listing.value().isPresent()) {
                for (FileStatus entry : listing.value().get().entries()) {
                    int entryNumber = entry.permission() - 0600;
                    assertThat("/n/" + number % 2 + "/" + entry.name().toStringUtf8())
                            .isEqualTo(getNumberedPath(entryNumber));
                    checkNumberedBlocks(entry.locations(), entryNumber);
                }
            }
        }
    }

    private static void checkNumberedBlocks(LocatedBlocks located, int number) {
        assertThat(located.blocks()).hasSize(getBlockCount(number));
        assertThat(located.fileLength()).isEqualTo(getBlockCount(number) * BLOCK_SIZE - number);
        // One file is written at a time, so its stamps are consecutive.
        long firstStamp = located.lastBlock().block().generation() - getBlockCount(number) + 1;
        assertThat(located.blocks())
                .allMatch(block -> block.block().generation() == firstStamp + block.offset() / BLOCK_SIZE);
    }

    /** The last two numbers have enough blocks for their lists to be cached. */
    private static int getBlockCount(int number) {
        return 1 + 11 * number;
    }

    /** Half of the names are too long for an inode row. */
    private static String getNumberedPath(int number) {
        return "/n/" + number % 2 + "/" + String.valueOf(number).repeat(1 + 15 * number);
    }
}
