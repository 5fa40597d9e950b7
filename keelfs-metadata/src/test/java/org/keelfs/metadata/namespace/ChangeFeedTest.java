package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ChangeRange;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.ReadAllChanges;
import org.keelfs.metadata.api.ClientRequest.ReadChanges;
import org.keelfs.metadata.api.ClientRequest.RecoverLease;
import org.keelfs.metadata.api.ClientRequest.Rename;
import org.keelfs.metadata.api.ClientRequest.SetOwner;
import org.keelfs.metadata.api.ClientRequest.SetPermission;
import org.keelfs.metadata.api.ClientRequest.SetXAttr;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.ExtendedAttribute;
import org.keelfs.metadata.api.ExtendedAttribute.Namespace;
import org.keelfs.metadata.feed.proto.ChangeEvent;
import org.keelfs.metadata.feed.proto.ChangePage;
import org.keelfs.metadata.feed.proto.ReadChangesRequest;
import org.keelfs.metadata.namespace.events.ChangeFeed;
import org.keelfs.metadata.namespace.proto.Watch;

class ChangeFeedTest extends NamespaceFixture {
    @BeforeEach
    void createDirectories() {
        makeDirectory("/runs", 0755);
        makeDirectory("/other", 0755);
    }

    @Test
    void storesNothingUntilAPathIsWatched() {
        writeFile("/runs/a", 10);

        assertThat(image.namespace().getChangeFeed().getTables()).allMatch(table -> table.getChunkCount() == 0);
    }

    @Test
    void reportsNoAgeOfATrashCheckpoint() {
        makeDirectory("/user/root/.Trash/Current/d", 0700);
        long position = startWatch("/user");

        simulation.runFor(Duration.ofMinutes(3));

        assertThat(records)
                .anyMatch(record -> record.getNamespace().getSetAttributes().getAccessTime() < 0);
        assertThat(readPage("/user", position).getEventsList())
                .isNotEmpty()
                .allMatch(event -> event.getAccessTime() >= -1)
                .filteredOn(event -> event.getType() == ChangeEvent.Type.SET_TIMES)
                .hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void reportsEachChangeBelowThePathOnce() {
        long position = startWatch("/runs");
        BlockVersion last = writeFile("/runs/x/a", BLOCK_SIZE);
        writeFile("/other/a", 10);
        writeFile("/runs2/a", 10);
        call(new Append("/runs/x/a", WRITER, false));
        call(new Complete("/runs/x/a", 0, WRITER, last));
        writeFile("/runs/x/b", 10);
        call(new Concat("/runs/x/a", List.of("/runs/x/b")));
        call(new Truncate("/runs/x/a", 5, WRITER));
        call(new Delete("/runs/x", true));

        assertThat(readEvents("/runs", position))
                .containsExactly(
                        "CREATE /runs/x",
                        "CREATE /runs/x/a",
                        "CLOSE /runs/x/a 1024",
                        "APPEND /runs/x/a",
                        "CLOSE /runs/x/a 1024",
                        "CREATE /runs/x/b",
                        "CLOSE /runs/x/b 10",
                        "APPEND /runs/x/a",
                        "DELETE /runs/x/b",
                        "CLOSE /runs/x/a 1034",
                        "TRUNCATE /runs/x/a 5",
                        "DELETE /runs/x");
        List<ChangeEvent> events = readPage("/runs", position).getEventsList();
        assertThat(readPage("/runs", events.getFirst().getTxid()).getEventsList())
                .isEqualTo(events.subList(1, events.size()));
    }

    @Test
    void reportsCloseByLeaseRecovery() {
        call(createRequest("/runs/empty", false));
        long position = startWatch("/runs");
        call(new RecoverLease("/runs/empty", "other"));

        assertThat(readEvents("/runs", position)).containsExactly("CLOSE /runs/empty");
    }

    @Test
    void followsRenamesIntoAndOutOfThePath() {
        startFile("/other/run/open");
        writeFile("/other/file", 7);
        long position = startWatch("/runs");
        call(new Rename("/other/run", "/runs"));
        call(new Rename("/other/file", "/runs/file"));
        call(new SetPermission("/runs/run/open", 0600));
        call(new Rename("/runs/run", "/other/moved"));
        call(new SetPermission("/other/moved/open", 0644));

        assertThat(readEvents("/runs", position))
                .containsExactly(
                        "RENAME /other/run /runs/run",
                        "RENAME /other/file /runs/file 7",
                        "SET_PERMISSION /runs/run/open",
                        "RENAME /runs/run /other/moved");
    }

    @Test
    void reportsRemovalOfAnAncestorAndContinuesAtThePath() {
        makeDirectory("/runs/x", 0755);
        long position = startWatch("/runs/x");
        call(new SetPermission("/runs", 0775));
        call(new Rename("/runs", "/old"));
        writeFile("/old/x/ignored", 0);
        call(new Rename("/old", "/runs"));
        call(new Delete("/runs", true));
        makeDirectory("/runs/x", 0755);

        assertThat(readEvents("/runs/x", position))
                .containsExactly("RENAME /runs /old", "RENAME /old /runs", "DELETE /runs", "CREATE /runs/x");
    }

    @Test
    void hidesNamesThatTheUserCouldNotListAtTheTime() {
        makeDirectory("/runs/private", 0700);
        makeDirectory("/runs/searchable", 0711);
        makeDirectory("/runs/searchable/public", 0755);
        makeDirectory("/runs/lab", 0750);
        call(new SetOwner("/runs/lab", null, "lab"));
        makeDirectory("/runs/acl", 0755);
        call(new ChangeAcl(
                "/runs/acl",
                ChangeAcl.Operation.MODIFY_ENTRIES,
                List.of(new AclEntry(false, AclEntry.Type.USER, "alice", 0))));
        long position = startWatch("/runs");
        for (String directory : List.of("private", "searchable", "searchable/public", "lab", "acl")) {
            makeDirectory("/runs/" + directory + "/x", 0755);
        }
        call(new Delete("/runs/private/x", true));
        call(new SetPermission("/runs/private", 0755));
        call(new Delete("/runs/lab", true));

        user = "alice";
        assertThat(readEvents("/runs", position))
                .containsExactly("CREATE /runs/lab/x", "SET_PERMISSION /runs/private", "DELETE /runs/lab");
        assertThat(readEvents("/runs/searchable/public", position)).containsExactly("CREATE /runs/searchable/public/x");
        assertThat(readEvents("/runs/private", position)).containsExactly("SET_PERMISSION /runs/private");
        user = "dave";
        assertThat(readEvents("/runs", position))
                .containsExactly("CREATE /runs/acl/x", "SET_PERMISSION /runs/private", "DELETE /runs/lab");
    }

    @Test
    void hidesTheUnlistableEndOfARenameAndExtendedAttributes() {
        makeDirectory("/other/private", 0711);
        writeFile("/other/private/secret", 3);
        long position = startWatch("/runs");
        call(new Rename("/other/private/secret", "/runs/a"));
        for (Namespace namespace : List.of(Namespace.USER, Namespace.TRUSTED)) {
            call(new SetXAttr(
                    "/runs/a",
                    new ExtendedAttribute(namespace, "secret", ByteString.copyFromUtf8("secret")),
                    true,
                    true));
        }
        call(new Rename("/runs/a", "/other/private/secret"));

        user = "alice";
        assertThat(readEvents("/runs", position))
                .containsExactly("RENAME /runs/a 3", "SET_XATTR /runs/a", "DELETE /runs/a");
        assertThat(readPage("/runs", position).toString()).doesNotContain("secret", "private", "access");
    }

    @Test
    void boundsAnEventBelowManyDistinctAclsAndNeverSkipsItSilently() {
        String path = createNestedAcls(200);
        long position = startWatch("/runs");
        makeDirectory(path + "/a/b", 0755);
        makeDirectory("/runs/c", 0755);

        assertThat(call(createRead("/runs", position, 0)).storedEvents()).allMatch(event -> event.length < 20 << 10);
        assertThat(readEvents("/runs", position))
                .containsExactly("CREATE " + path + "/a", "CREATE " + path + "/a/b", "CREATE /runs/c");
        user = "dave";
        assertThat(readEvents("/runs", position)).containsExactly("CREATE /runs/c");
        user = "alice";
        ChangePage page = readPage("/runs", position);
        assertThat(page.getAfterTxid()).isEqualTo(position + 2);
        assertThat(page.getEventsList()).extracting(ChangeEvent::getPath).containsExactly("/runs/c");
    }

    @Test
    void replacesTheEventsBeyond16MiBOfOneEditByAGap() {
        String path = createNestedAcls(80);
        long otherPosition = startWatch("/other");
        long position = startWatch("/runs");
        makeDirectory(path + "/1234567".repeat(900), 0755);

        ChangePage page = readPage("/runs", position);
        assertThat(page.getNewestTxid() - position).isLessThan(900);
        assertThat(page.getAfterTxid()).isEqualTo(page.getNewestTxid());
        assertThat(readEvents("/other", otherPosition)).isEmpty();
    }

    @Test
    void allocatesLittleMemoryForADeepWatch() {
        startWatch("/runs");
        ChangeFeed feed = image.namespace().getChangeFeed();
        List<Watch> watches = IntStream.range(1, 65)
                .mapToObj(watchId -> Watch.newBuilder()
                        .setId(watchId)
                        .setPath("/runs/" + watchId + "/x".repeat(998))
                        .build())
                .toList();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        feed.loadWatches(watches);

        // Splitting a path into its names takes about 100 KB.
        assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / watches.size())
                .isLessThan(160_000);
    }

    @Test
    void distinguishesWatchedNamesWithACommonPrefix() {
        List<String> paths = List.of("/runs/a", "/runs/a-", "/runs/a/b", "/runs/a0", "/runs/ab", "/runs/ab/a");
        paths.forEach(path -> makeDirectory(path, 0755));
        long position = paths.stream().mapToLong(this::startWatch).max().orElseThrow();
        paths.forEach(path -> call(new SetPermission(path, 0775)));
        call(new Delete("/runs/a", true));

        assertThat(paths.stream()
                        .map(path -> call(createRead(path, position, 0))
                                .storedEvents()
                                .size()))
                .containsExactly(3, 1, 2, 1, 2, 1);
    }

    @Test
    void refusesUnreadableAndInvalidPaths() {
        makeDirectory("/runs/private", 0711);
        makeDirectory("/other/private", 0700);
        user = "alice";

        assertRefused(ErrorKind.ACCESS_DENIED, createStart("/runs/private"));
        assertRefused(ErrorKind.ACCESS_DENIED, createRead("/other/private/missing", 1, 0));
        assertRefused(ErrorKind.ACCESS_DENIED, new ReadAllChanges(OptionalLong.empty()));
        assertRefused(ErrorKind.FILE_NOT_FOUND, createStart("/missing"));
        for (String path :
                List.of("", "runs", "/runs/..", "/runs/.snapshot", "/.reserved/.inodes/1", "/a".repeat(1001))) {
            assertRefused(ErrorKind.INVALID_ARGUMENT, createStart(path));
        }
    }

    @Test
    void letsOnlyASuperuserStartTheRecordingOfEveryChange() {
        user = "alice";
        assertRefused(ErrorKind.ACCESS_DENIED, createStart("/"));
        assertRefused(ErrorKind.ACCESS_DENIED, createStart("//"));
        assertThat(readPage("/", 0).getAfterTxid()).isNotZero();
        assertThat(image.namespace().getChangeFeed().hasWatches()).isFalse();

        user = SUPERUSER;
        long position = startWatch("/");
        makeDirectory("/runs/a", 0755);
        user = "alice";
        assertThat(readEvents("/", position)).containsExactly("CREATE /runs/a");
    }

    @Test
    void stoppedWatchIsAGapForItsReadersAndNoPollRestartsIt() throws ClientException {
        makeDirectory("/runs/below", 0755);
        long belowPosition = startWatch("/runs/below");
        long position = startWatch("/runs");
        CompletableFuture<Object> heldRead = submit(createRead("/runs", position, 10_000));

        assertThat(service.getFeedCalls().stopWatch("/runs/")).isTrue();
        assertThat(service.getFeedCalls().stopWatch("/runs")).isFalse();

        assertThat(simulation.awaitResult(heldRead)).isEqualTo(ChangeRange.UNWATCHED);
        failOver();
        makeDirectory("/runs/unrecorded", 0755);
        assertThat(readPage("/runs", position).getAfterTxid()).isNotEqualTo(position);
        assertThat(image.namespace().getChangeFeed().getWatches())
                .extracting(Watch::getPath)
                .containsExactly("/runs/below");
        makeDirectory("/runs/below/a", 0755);
        assertThat(readEvents("/runs/below", belowPosition)).containsExactly("CREATE /runs/below/a");
        startWatch("/runs");
        assertThat(readPage("/runs", position).getAfterTxid()).isGreaterThan(position);
    }

    @Test
    void reportsGapForPositionsBeforeTheWatchOrInTheFuture() {
        long position = startWatch("/runs");
        writeFile("/other/unrecorded", 0);

        assertThat(call(createRead("/other", position, 0))).isEqualTo(ChangeRange.UNWATCHED);
        startWatch("/other");
        assertThat(readPage("/other", position).getAfterTxid()).isGreaterThan(position);
        assertThat(readPage("/runs", position + 100).getAfterTxid()).isLessThan(position + 100);
    }

    @Test
    void evictionIsAGapOnlyForReadersThatLostAnEvent() {
        long position = startWatch("/runs");
        makeDirectory("/runs/a", 0755);
        long caughtUpPosition = readPage("/runs", position).getLastTxid();
        long otherPosition = startWatch("/other");
        for (int index = 0; index < 20_000; index++) {
            call(new SetPermission("/other", index % 2 == 0 ? 0700 : 0711));
            discardRecords();
        }
        makeDirectory("/other/" + "x".repeat(250), 0755);
        for (int index = 0; index < 10_000; index++) {
            call(new SetPermission("/other/" + "x".repeat(250), index % 2 == 0 ? 0700 : 0711));
            discardRecords();
        }
        makeDirectory("/runs/b", 0755);

        assertThat(readPage("/runs", position).getAfterTxid()).isEqualTo(caughtUpPosition);
        assertThat(readEvents("/runs", caughtUpPosition)).containsExactly("CREATE /runs/b");
        long oldestPosition = readPage("/other", otherPosition).getAfterTxid();
        assertThat(readEvents("/other", oldestPosition))
                .hasSize((int) (otherPosition + 30_001 - oldestPosition))
                .hasSizeBetween(5000, 10_000)
                .containsOnly("SET_PERMISSION /other/" + "x".repeat(250));
    }

    @Test
    void holdsAReadUntilItsPathHasAnEvent() {
        long position = startWatch("/runs");
        startWatch("/other");
        CompletableFuture<Object> answer = submit(createRead("/runs", position, 10_000));
        makeDirectory("/other/a", 0755);
        simulation.runFor(Duration.ofMillis(200));
        assertThat(answer).isNotDone();

        makeDirectory("/runs/a", 0755);
        simulation.runFor(Duration.ofMillis(10));
        assertThat(answer).isDone();
        ChangePage page = ((ChangeRange) answer.join()).decodePage();
        assertThat(page.getEventsList()).extracting(ChangeEvent::getPath).containsExactly("/runs/a");
        assertThat(call(createRead("/runs", page.getLastTxid(), 10_000)).storedEvents())
                .isEmpty();
    }

    @Test
    void keepsEventsThroughReplayAndCheckpoint() {
        long position = startWatch("/runs");
        writeFile("/runs/a", 10);
        ChangePage expected = readPage("/runs", position);
        Map<String, ByteString> contents = image.getContents();

        failOver();
        assertThat(image.getContents()).isEqualTo(contents);
        failOver(image.copyThroughCheckpoint());
        assertThat(readPage("/runs", position)).isEqualTo(expected);
        writeFile("/runs/b", 10);
        assertThat(readEvents("/runs", expected.getLastTxid())).containsExactly("CREATE /runs/b", "CLOSE /runs/b 10");
    }

    @Test
    void undoRemovesEventsAndWatches() {
        startWatch("/runs");
        writeFile("/runs/committed", 0);
        Map<String, ByteString> contents = image.getTrimmedContents();
        int committedCount = records.size();
        recordsUndo = true;
        startWatch("/other");
        writeFile("/other/a", 0);
        writeFile("/runs/undone", 0);

        assertThat(image.blocks().getUndoLog().tryUndoRecords(committedCount, records.size()))
                .isTrue();
        assertThat(image.getTrimmedContents()).isEqualTo(contents);
        assertThat(image.namespace()
                        .getChangeFeed()
                        .findCoveringWatches(List.of("other"))
                        .toIntArray())
                .isEmpty();
    }

    @Test
    void stopsRecordingOnlyWhereNoReaderRemains() {
        long position = startWatch("/runs");
        startWatch("/other");
        for (int step = 0; step < 30; step++) {
            simulation.runFor(FEED_IDLE_TIMEOUT.dividedBy(20));
            position = readPage("/runs", position).getLastTxid();
        }
        failOver();
        simulation.runFor(FEED_IDLE_TIMEOUT.dividedBy(2));
        makeDirectory("/runs/a", 0755);
        makeDirectory("/other/a", 0755);

        assertThat(readEvents("/runs", position)).containsExactly("CREATE /runs/a");
        assertThat(call(createRead("/other", position, 0))).isEqualTo(ChangeRange.UNWATCHED);
    }

    @Test
    void stopsNoWatchBecauseOfAClockJump() {
        long position = startWatch("/runs");
        simulation.runFor(FEED_IDLE_TIMEOUT.dividedBy(4));
        simulation.getNode("metadata-0").jumpWallClock(Duration.ofDays(8));
        simulation.runFor(FEED_IDLE_TIMEOUT.dividedBy(4));
        failOver();
        simulation.runFor(FEED_IDLE_TIMEOUT.dividedBy(3));
        makeDirectory("/runs/a", 0755);

        assertThat(readEvents("/runs", position)).containsExactly("CREATE /runs/a");
    }

    @Test
    void replacesAnIdleWatchAtTheUsersLimit() {
        user = "bob";
        startWatch("/runs");
        user = "alice";
        for (int index = 0; index < 512; index++) {
            readPage("/runs/" + index, 0);
        }
        assertRefused(ErrorKind.IO, createStart("/other"));
        user = "bob";
        readPage("/runs/bob", 0);

        user = "alice";
        simulation.runFor(Duration.ofMinutes(2));
        readPage("/runs/0", 0);
        startWatch("/other");
        assertThat(image.namespace().getChangeFeed().getWatches())
                .hasSize(514)
                .extracting(watch -> watch.getPath())
                .contains("/runs/0", "/runs", "/other");
    }

    /** Creates nested directories with distinct ACLs, of which the first denies dave, and returns the deepest. */
    private String createNestedAcls(int directoryCount) {
        String path = "/runs";
        for (int depth = 0; depth < directoryCount; depth++) {
            path += "/x";
            makeDirectory(path, 0755);
            String name = "n".repeat(200) + depth;
            call(new ChangeAcl(
                    path,
                    ChangeAcl.Operation.MODIFY_ENTRIES,
                    List.of(
                            new AclEntry(false, AclEntry.Type.USER, "dave", depth == 0 ? 0 : 5),
                            new AclEntry(false, AclEntry.Type.USER, name, 5))));
        }
        return path;
    }

    private long startWatch(String path) {
        return call(createStart(path)).lastTxid();
    }

    private static ReadChanges createStart(String path) {
        return new ReadChanges(ReadChangesRequest.newBuilder().setPath(path).build());
    }

    private static ReadChanges createRead(String path, long afterTxid, int maxWaitMillis) {
        return new ReadChanges(ReadChangesRequest.newBuilder()
                .setPath(path)
                .setAfterTxid(afterTxid)
                .setMaxWaitMillis(maxWaitMillis)
                .build());
    }

    private ChangePage readPage(String path, long afterTxid) {
        return call(createRead(path, afterTxid, 0)).decodePage();
    }

    /** Reads to the end of the feed, and asserts that there is no gap. */
    private List<String> readEvents(String path, long afterTxid) {
        List<String> descriptions = new ArrayList<>();
        long position = afterTxid;
        ChangePage page;
        do {
            page = readPage(path, position);
            assertThat(page.getAfterTxid()).isEqualTo(position);
            for (ChangeEvent event : page.getEventsList()) {
                descriptions.add(event.getType() + (event.getSourcePath().isEmpty() ? "" : " " + event.getSourcePath())
                        + " " + event.getPath() + (event.getLength() == 0 ? "" : " " + event.getLength()));
            }
            position = page.getLastTxid();
        } while (position < page.getNewestTxid());
        return descriptions;
    }
}
