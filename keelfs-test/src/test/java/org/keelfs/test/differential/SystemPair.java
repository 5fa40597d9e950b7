package org.keelfs.test.differential;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.io.IOUtils;

/** Sends each call to HDFS and to KeelFS, and compares the outcomes and the resulting trees. */
final class SystemPair implements Closeable {
    private final Map<String, DistributedFileSystem> hdfsClients;
    private final Map<String, DistributedFileSystem> keelfsClients;
    private final EventStreams events;
    private Map<Path, String> expectedTree = Map.of();

    SystemPair(Configuration hdfs, Configuration keelfs) throws IOException, InterruptedException {
        hdfsClients = connectUsers(hdfs);
        keelfsClients = connectUsers(keelfs);
        events = new EventStreams(hdfsClients.get(CallGenerator.SUPERUSER), keelfsClients.get(CallGenerator.SUPERUSER));
    }

    /** Creates {@code root}, writable by every user, on both systems. */
    void createRoot(Path root) throws IOException {
        for (Map<String, DistributedFileSystem> clients : List.of(hdfsClients, keelfsClients)) {
            clients.get(CallGenerator.SUPERUSER).mkdirs(root, new FsPermission((short) 0777));
        }
        expectedTree = Map.of();
    }

    /** Returns the paths that exist on HDFS after the last call. */
    Set<Path> getExistingPaths() {
        return expectedTree.keySet();
    }

    /** Returns the difference that {@code call} exposes in its outcome, in its events or below {@code root}, if any. */
    Optional<String> compareCall(FileSystemCall call, Path root) throws IOException {
        events.skipEvents();
        Optional<String> difference = compareOutcome(call);
        if (difference.isPresent()) {
            return difference.map(text -> text + "\n  tree before: " + describeRelatedEntries(call));
        }
        Map<Path, String> oldTree = expectedTree;
        expectedTree = Descriptions.describeTree(hdfsClients.get(CallGenerator.SUPERUSER), root);
        List<String> expectedEntries = new ArrayList<>(expectedTree.values());
        List<String> actualEntries =
                new ArrayList<>(Descriptions.describeTree(keelfsClients.get(CallGenerator.SUPERUSER), root)
                        .values());
        if (expectedEntries.equals(actualEntries)) {
            return events.compareEvents(!expectedTree.equals(oldTree)).map(text -> call + " " + text);
        }
        expectedEntries.removeAll(actualEntries);
        actualEntries.removeAll(expectedTree.values());
        return Optional.of("%s left different trees or listing orders%n  only HDFS:   %s%n  only KeelFS: %s"
                .formatted(call, expectedEntries, actualEntries));
    }

    /** Returns the difference in the outcome of {@code call}, if any. */
    Optional<String> compareOutcome(FileSystemCall call) {
        String expected = call.describeReferenceOutcome(hdfsClients.get(call.user()));
        String actual = call.describeOutcome(keelfsClients.get(call.user()));
        return expected.equals(actual)
                ? Optional.empty()
                : Optional.of("%s%n  HDFS:   %s%n  KeelFS: %s".formatted(call, expected, actual));
    }

    @Override
    public void close() {
        hdfsClients.values().forEach(IOUtils::closeStream);
        keelfsClients.values().forEach(IOUtils::closeStream);
    }

    private List<String> describeRelatedEntries(FileSystemCall call) {
        return expectedTree.entrySet().stream()
                .filter(entry -> call.description().contains(entry.getKey().toString()))
                .map(Map.Entry::getValue)
                .toList();
    }

    private static Map<String, DistributedFileSystem> connectUsers(Configuration configuration)
            throws IOException, InterruptedException {

        Map<String, DistributedFileSystem> clients = new HashMap<>();
        for (String user : CallGenerator.USERS) {
            Configuration userConfiguration = new Configuration(configuration);
            // A default ACL replaces the umask, so one user has one.
            userConfiguration.set("fs.permissions.umask-mode", user.equals("bob") ? "002" : "000");
            clients.put(user, (DistributedFileSystem)
                    FileSystem.newInstance(FileSystem.getDefaultUri(configuration), userConfiguration, user));
        }
        return clients;
    }
}
