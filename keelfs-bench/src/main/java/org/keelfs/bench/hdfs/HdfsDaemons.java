package org.keelfs.bench.hdfs;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.deployment.BenchOptions;
import org.keelfs.bench.process.CorePartition;
import org.keelfs.reference.ChildProcess;
import org.keelfs.reference.HdfsInstallation;

/** The NameNode and JournalNode processes of one HDFS cluster. */
final class HdfsDaemons implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    /** A NameNode keeps about 230 bytes for each block of the dataset. */
    private static final long HEAP_BYTES_PER_BLOCK = 320;

    private final HdfsInstallation hdfs = locateHdfs();
    private final HdfsSettings settings;
    private final BenchOptions options;
    private final Path runDirectory;
    private final List<ChildProcess> journalNodes = new ArrayList<>();
    private final Map<Integer, ChildProcess> nameNodesByIndex = new HashMap<>();
    private final CorePartition cores;
    private final List<String> jdkOptions;
    private final Map<Integer, Path> logsByIndex = new HashMap<>();
    private int startCount;

    HdfsDaemons(HdfsSettings settings, BenchOptions options, CorePartition cores, Path runDirectory)
            throws IOException {
        this.cores = cores;
        jdkOptions = options.copyJdk(runDirectory);
        this.settings = settings;
        this.options = options;
        this.runDirectory = runDirectory;
    }

    static HdfsInstallation locateHdfs() throws IOException {
        try {
            return HdfsInstallation.locate();
        } catch (InterruptedException _) {
            throw new InterruptedIOException("interrupted while downloading HDFS");
        }
    }

    /** The young generation is 4 GB from 10 million blocks on, which makes HDFS faster but is not memory that it needs. */
    static long getYoungMegabytes(DatasetSpec dataset) {
        return Math.clamp(dataset.blockCount() / 2_400, 256, 4_096);
    }

    static List<String> getNameNodeJvmOptions(DatasetSpec dataset) {
        long youngMegabytes = getYoungMegabytes(dataset);
        long heapMegabytes = youngMegabytes + 1_024 + HEAP_BYTES_PER_BLOCK * dataset.blockCount() / (1 << 20);
        return List.of(
                "-Xms" + heapMegabytes + "m",
                "-Xmx" + heapMegabytes + "m",
                "-Xmn" + youngMegabytes + "m",
                "-XX:+UseParallelGC",
                "-XX:+UseTransparentHugePages");
    }

    /** Starts the JournalNodes, and gives them and both NameNodes the file system in {@code imageDirectory}. */
    void initialize(Path imageDirectory) throws IOException {
        for (int index = 0; index < HdfsSettings.JOURNAL_NODE_COUNT; index++) {
            Map<String, String> journalSettings = settings.createJournalNodeSettings(index);
            journalSettings.put(
                    "dfs.journalnode.edits.dir",
                    runDirectory.resolve("journal-" + index).toString());
            journalNodes.add(startDaemon(journalSettings, List.of("-Xmx1g"), HdfsInstallation.JOURNAL_NODE));
        }
        copyNameDirectory(imageDirectory, getNameDirectory(0));
        try (ChildProcess initializer = startDaemon(
                createNameNodeSettings(0),
                getNameNodeJvmOptions(options.getDatasetSpec()),
                HdfsInstallation.NAME_NODE,
                "-initializeSharedEdits",
                "-force")) {
            initializer.awaitSuccess(TIMEOUT);
        } catch (InterruptedException _) {
            throw new InterruptedIOException("interrupted while initializing the JournalNodes");
        }
        copyNameDirectory(getNameDirectory(0), getNameDirectory(1));
    }

    /**
     * Starts a NameNode as a standby, and returns its log.
     *
     * @param measured whether it logs safe mode's progress, and with it every block allocation, and keeps the safe mode
     *     extension that the other starts skip
     */
    Path startNameNode(int index, boolean measured) throws IOException {
        Map<String, String> nameNodeSettings = createNameNodeSettings(index);
        List<String> jvmOptions = new ArrayList<>(getNameNodeJvmOptions(options.getDatasetSpec()));
        if (measured) {
            jvmOptions.add("-Dstate.change.level=INFO");
        } else {
            nameNodeSettings.put("dfs.namenode.safemode.extension", "0");
        }
        jvmOptions.addAll(jdkOptions);
        cores.startOnServerCores(() ->
                nameNodesByIndex.put(index, startDaemon(nameNodeSettings, jvmOptions, HdfsInstallation.NAME_NODE)));
        logsByIndex.put(index, getDaemonDirectory().resolve("daemon.log"));
        return getNameNodeLog(index);
    }

    Path getNameNodeLog(int index) {
        return Objects.requireNonNull(logsByIndex.get(index));
    }

    void killNameNode(int index) {
        getNameNode(index).close();
    }

    boolean isNameNodeAlive(int index) {
        return getNameNode(index).getProcess().isAlive();
    }

    ProcessHandle getNameNodeProcess(int index) {
        return getNameNode(index).getProcess().toHandle();
    }

    @Override
    public void close() {
        nameNodesByIndex.values().forEach(ChildProcess::close);
        journalNodes.forEach(ChildProcess::close);
    }

    private ChildProcess getNameNode(int index) {
        return Objects.requireNonNull(nameNodesByIndex.get(index));
    }

    private Map<String, String> createNameNodeSettings(int index) {
        Map<String, String> nameNodeSettings = settings.createNameNodeSettings(index);
        nameNodeSettings.put(
                "dfs.namenode.name.dir", getNameDirectory(index).toUri().toString());
        return nameNodeSettings;
    }

    private ChildProcess startDaemon(
            Map<String, String> daemonSettings, List<String> jvmOptions, String mainClass, String... arguments)
            throws IOException {
        startCount++;
        daemonSettings.put("hadoop.tmp.dir", getDaemonDirectory().toString());
        daemonSettings.putAll(options.getSettings());
        List<String> allOptions = new ArrayList<>(List.of(
                "-Dlog4j.configuration=hdfs-log4j.properties", "-Dstate.change.level=WARN", "-Duser.timezone=UTC"));
        allOptions.addAll(jvmOptions);
        return hdfs.startDaemon(
                getDaemonDirectory(),
                daemonSettings,
                allOptions,
                List.of(getOwnClassPathEntry()),
                mainClass,
                arguments);
    }

    /** Returns the directory for the configuration and the log of the latest process. */
    private Path getDaemonDirectory() {
        return runDirectory.resolve("daemon-" + startCount);
    }

    private Path getNameDirectory(int index) {
        return runDirectory.resolve("namenode-" + index);
    }

    /** A daemon takes the rack mapping and its log configuration from this module. */
    private static Path getOwnClassPathEntry() {
        try {
            return Path.of(HdfsDaemons.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
        } catch (URISyntaxException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Links the fsimage, which never changes, and copies the other files. */
    private static void copyNameDirectory(Path source, Path target) throws IOException {
        Path current = Files.createDirectories(target.resolve("current"));
        try (Stream<Path> files = Files.list(source.resolve("current"))) {
            for (Path file : files.toList()) {
                String name = String.valueOf(file.getFileName());
                if (name.matches("fsimage_\\d+")) {
                    Files.createLink(current.resolve(name), file);
                } else {
                    Files.copy(file, current.resolve(name));
                }
            }
        }
    }
}
