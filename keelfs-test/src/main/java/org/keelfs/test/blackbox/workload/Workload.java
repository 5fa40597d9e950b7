package org.keelfs.test.blackbox.workload;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.io.IOUtils;
import org.keelfs.test.blackbox.history.JsonLines;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Request.Kind;

/** Runs all clients of the black-box test in this process, so that one clock orders their calls. */
public final class Workload implements Closeable {
    private static final int NAMESPACE_CLIENT_COUNT = 6;
    private static final int WRITER_COUNT = 8;
    private static final int READER_COUNT = 6;
    private static final int FINAL_READ_THREAD_COUNT = 8;
    private static final Duration STOP_TIMEOUT = Duration.ofMinutes(5);

    /**
     * The call timeouts of each server's pinned clients. A stale answer from a paused server is provably
     * wrong only if its call started after the successor's changes, which needs a timeout below the pause.
     */
    private static final List<Integer> PINNED_TIMEOUTS_MILLIS = List.of(400, 500, 600, 700, 5000);

    private final Configuration configuration;
    private final JsonLines<Operation> history;
    private final SplittableRandom random;
    private final List<RecordingClient> clients = new ArrayList<>();
    private final ExecutorService threads =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    private final List<Future<?>> actorResults = new ArrayList<>();
    private final NamespaceDirectories directories;
    private final DataFiles files;
    private volatile boolean isStopping;

    /**
     * Prepares a run as the current user, who must be a superuser.
     *
     * @param rootPath a directory of the cluster that does not exist yet
     * @param historyFile a local file that does not exist yet
     */
    public Workload(Configuration clientConfiguration, String rootPath, Path historyFile, long seed)
            throws IOException, InterruptedException {
        configuration = new Configuration(clientConfiguration);
        configuration.set("fs.permissions.umask-mode", "000");
        history = new JsonLines<>(historyFile);
        random = new SplittableRandom(seed);
        FileSystem fileSystem = connectClient("setup").getFileSystem();
        if (fileSystem.exists(new org.apache.hadoop.fs.Path(rootPath))) {
            throw new FileAlreadyExistsException(rootPath + " exists; every run needs a new directory");
        }
        directories = new NamespaceDirectories(fileSystem, rootPath + "/namespace");
        files = new DataFiles(rootPath + "/data");
    }

    /** Starts the clients, whose new files have replication 3. */
    public void startClients(Duration maxThinkTime) throws IOException, InterruptedException {
        startClients(maxThinkTime, List.of((short) 3));
    }

    /** Starts the clients. Each pauses for up to {@code maxThinkTime}, and the writers take {@code replications} in turn. */
    public void startClients(Duration maxThinkTime, List<Short> replications) throws IOException, InterruptedException {
        for (int index = 0; index < NAMESPACE_CLIENT_COUNT; index++) {
            startActor(new NamespaceActor(connectClient("namespace"), directories, random.split()), maxThinkTime);
        }
        for (URI server : listMetadataServers()) {
            for (int timeoutMillis : PINNED_TIMEOUTS_MILLIS) {
                clients.add(RecordingClient.connectPinned(
                        "pinned-" + clients.size(), server, timeoutMillis, configuration, history));
                startActor(new NamespaceActor(clients.getLast(), directories, random.split()), maxThinkTime);
            }
        }
        for (int index = 0; index < WRITER_COUNT; index++) {
            // The later writers are slower, so their pipelines are often idle when a fault starts.
            startActor(
                    new WriterActor(
                            connectClient("writer"),
                            connectClient("recovery"),
                            files,
                            replications.get(index % replications.size()),
                            random.split()),
                    maxThinkTime.multipliedBy(1 + index));
        }
        for (int index = 0; index < READER_COUNT; index++) {
            startActor(new ReaderActor(connectClient("reader"), files, random.split()), maxThinkTime);
        }
    }

    /** Stops the clients and reads back every directory and file. Call it once all faults are undone. */
    public void finishRun() throws IOException, InterruptedException {
        isStopping = true;
        awaitResults(actorResults);
        RecordingClient client = connectClient("final");
        NamespaceActor lister = new NamespaceActor(client, directories, random.split());
        for (String directory : directories.getAllPaths()) {
            if (!lister.listEverything(directory)) {
                throw new IOException("cannot list " + directory + " after the last fault; see the history");
            }
        }
        ReaderActor reader = new ReaderActor(client, files, random.split());
        try (ExecutorService readers = Executors.newFixedThreadPool(FINAL_READ_THREAD_COUNT)) {
            awaitResults(files.getAllPaths().stream()
                    .map(path -> readers.submit(() -> reader.readFile(Kind.FINAL_READ, path)))
                    .toList());
        }
    }

    @Override
    public void close() throws IOException {
        isStopping = true;
        threads.shutdownNow();
        clients.forEach(IOUtils::closeStream);
        history.close();
    }

    private List<URI> listMetadataServers() {
        Map<String, InetSocketAddress> servers = DFSUtilClient.getHaNnRpcAddresses(configuration)
                .getOrDefault(FileSystem.getDefaultUri(configuration).getHost(), Map.of());
        return servers.values().stream()
                .map(address -> URI.create("hdfs://" + address.getHostString() + ":" + address.getPort()))
                .toList();
    }

    private RecordingClient connectClient(String role) throws IOException, InterruptedException {
        clients.add(RecordingClient.connect(role + "-" + clients.size(), configuration, history));
        return clients.getLast();
    }

    private void startActor(Actor actor, Duration maxThinkTime) {
        SplittableRandom thinkTimes = random.split();
        Callable<Boolean> loop = () -> {
            while (!isStopping) {
                actor.runStep();
                TimeUnit.NANOSECONDS.sleep(thinkTimes.nextLong(maxThinkTime.toNanos() + 1));
            }
            return true;
        };
        actorResults.add(threads.submit(loop));
    }

    private static void awaitResults(List<? extends Future<?>> results) throws IOException, InterruptedException {
        try {
            for (Future<?> result : results) {
                result.get(STOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            }
        } catch (ExecutionException | TimeoutException error) {
            throw new IOException("a client failed, or did not return within " + STOP_TIMEOUT, error);
        }
    }
}
