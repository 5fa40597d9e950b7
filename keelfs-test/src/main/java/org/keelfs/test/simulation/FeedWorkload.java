package org.keelfs.test.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.keelfs.test.simulation.Violations.check;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.ClientRequest.ReadChanges;
import org.keelfs.metadata.feed.proto.ChangeEvent;
import org.keelfs.metadata.feed.proto.ChangePage;
import org.keelfs.metadata.feed.proto.ReadChangesRequest;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.events.ChangeFeed;
import org.keelfs.metadata.namespace.object.ObjectPaths;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;

/**
 * A reader of the change feed, which keeps a mirror of the tree from the events alone. Whatever fails, the mirror equals the
 * committed tree as of the reader's position, and the reader is told of a gap only if the committed log has evicted an event.
 */
final class FeedWorkload {
    private static final String DIRECTORY = "directory";
    private static final String OPEN_FILE = "open";
    private static final int MAX_WAIT_MILLIS = 100;

    /** After this many pages, the reader skips its reads until the log has evicted its next event. */
    private static final int PAGES_PER_STALL = 32;

    private final NamespaceState namespace;

    /** The committed tree after each record with events, by its last txid. */
    private final Map<Long, NavigableMap<String, String>> treesByTxid = new HashMap<>();

    private @Nullable NavigableMap<String, String> mirror;
    private long position;
    private int pageCount;

    FeedWorkload(ReferenceState reference) {
        namespace = reference.state.namespace();
    }

    /** Call it after each committed record. */
    void observeRecord() {
        ChangeFeed feed = namespace.getChangeFeed();
        if (feed.hasWatches()) {
            treesByTxid.computeIfAbsent(feed.getNewestTxid(), _ -> describeSubtree(DirectoryTree.ROOT, ""));
        }
    }

    CompletableFuture<?> runOperation(ClusterClient client) {
        if (mirror != null
                && pageCount % PAGES_PER_STALL == 0
                && namespace.getChangeFeed().getOldestTxid() <= position + 1) {
            return Futures.DONE;
        }
        ReadChangesRequest.Builder request = ReadChangesRequest.newBuilder().setPath("/");
        if (mirror != null) {
            request.setAfterTxid(position).setMaxWaitMillis(MAX_WAIT_MILLIS);
        }
        return client.call(new ReadChanges(request.build())).thenAccept(range -> checkPage(range.decodePage()));
    }

    private void checkPage(ChangePage page) {
        ChangeFeed feed = namespace.getChangeFeed();
        check(page.getNewestTxid() <= feed.getNewestTxid(), "I1: a page has uncommitted events: %s", page);
        pageCount++;
        NavigableMap<String, String> committedTree = treesByTxid.get(page.getLastTxid());
        if (mirror == null) {
            mirror = committedTree == null ? null : new TreeMap<>(committedTree);
        } else if (page.getAfterTxid() != position) {
            check(
                    position < page.getAfterTxid() && page.getAfterTxid() <= feed.getCompleteAfterTxid(0),
                    "Feed: a reader at txid %d was told of a gap that does not exist: %s",
                    position,
                    page);
            mirror = null;
        } else {
            for (ChangeEvent event : page.getEventsList()) {
                check(event.getTxid() > position, "Feed: an event is repeated after txid %d: %s", position, event);
                position = event.getTxid();
                applyEvent(mirror, event);
            }
            check(
                    mirror.equals(committedTree),
                    "Feed: the events up to txid %d lead to %s, but the tree was %s",
                    page.getLastTxid(),
                    mirror,
                    String.valueOf(committedTree));
        }
        position = page.getLastTxid();
        treesByTxid.keySet().removeIf(txid -> txid < position);
    }

    private static void applyEvent(NavigableMap<String, String> tree, ChangeEvent event) {
        String path = event.getPath();
        boolean existed = tree.containsKey(path) || path.equals("/");
        check(
                switch (event.getType()) {
                    case CREATE -> existed == event.getOverwrite();
                    case RENAME -> tree.containsKey(event.getSourcePath());
                    case CLOSE -> OPEN_FILE.equals(tree.get(path));
                    default -> existed;
                },
                "Feed: %s cannot follow the tree %s",
                event,
                tree);
        switch (event.getType()) {
            case CREATE, APPEND -> tree.put(path, event.getDirectory() ? DIRECTORY : OPEN_FILE);
            case CLOSE, TRUNCATE -> tree.put(path, Long.toString(event.getLength()));
            case DELETE -> removeSubtree(tree, path);
            case RENAME ->
                removeSubtree(tree, event.getSourcePath()).forEach((suffix, entry) -> tree.put(path + suffix, entry));
            default -> {}
        }
    }

    /** Returns the removed entries by what follows {@code path} in their paths. */
    private static Map<String, String> removeSubtree(NavigableMap<String, String> tree, String path) {
        Map<String, String> descendants = tree.subMap(path + "/", path + (char) ('/' + 1));
        Map<String, String> removed = new HashMap<>();
        descendants.forEach((descendant, entry) -> removed.put(descendant.substring(path.length()), entry));
        descendants.clear();
        removed.put("", tree.remove(path));
        return removed;
    }

    private NavigableMap<String, String> describeSubtree(int directory, String path) {
        InodeTable inodes = namespace.getInodes();
        NavigableMap<String, String> entries = new TreeMap<>();
        for (int child : namespace.getTree().listChildren(directory, new byte[0], inodes.getChildCount(directory))) {
            String name = new String(inodes.getName(child), UTF_8);
            if (!inodes.isDirectory(child)) {
                entries.put(
                        path + "/" + name,
                        namespace.isOpenForWriting(child) ? OPEN_FILE : Long.toString(inodes.getLength(child)));
            } else if (!name.equals(ObjectPaths.STAGING_NAME)) {
                entries.put(path + "/" + name, DIRECTORY);
                entries.putAll(describeSubtree(child, path + "/" + name));
            }
        }
        return entries;
    }
}
