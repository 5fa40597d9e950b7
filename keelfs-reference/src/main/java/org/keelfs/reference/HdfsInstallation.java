package org.keelfs.reference;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.keelfs.reference.client.ClientSettings;

/** The jars of Apache HDFS 3.5.0, from which any of its daemons or tools can be started. */
public record HdfsInstallation(Path libraryDirectory) {
    public static final String NAME_NODE = "org.apache.hadoop.hdfs.server.namenode.NameNode";
    public static final String DATA_NODE = "org.apache.hadoop.hdfs.server.datanode.DataNode";
    public static final String JOURNAL_NODE = "org.apache.hadoop.hdfs.qjournal.server.JournalNode";

    /** Returns the installation. The first call in a checkout runs Maven to download it. */
    public static HdfsInstallation locate() throws IOException, InterruptedException {
        return new HdfsInstallation(
                MavenLibraries.resolveLibraries(requireNonNull(HdfsInstallation.class.getResource("hdfs-pom.xml"))));
    }

    /** Returns the jars as one class path entry. */
    public String getClassPath() {
        return libraryDirectory + File.separator + "*";
    }

    /**
     * Writes {@code settings} to {@code directory/conf} and returns the command that runs {@code
     * mainClass} with them. A {@code log4j.properties} in {@code extraClassPath} overrides the default.
     */
    public List<String> prepareCommand(
            Path directory,
            Map<String, String> settings,
            List<String> jvmOptions,
            List<Path> extraClassPath,
            String mainClass,
            String... arguments)
            throws IOException {
        Path configurationDirectory = directory.toAbsolutePath().resolve("conf");
        // The Maven artifacts have no web resources, and the HTTP server requires these directories.
        for (String name : List.of("hdfs", "datanode", "journal", "static")) {
            Files.createDirectories(configurationDirectory.resolve("webapps").resolve(name));
        }
        ClientSettings.writeFile(configurationDirectory.resolve("hdfs-site.xml"), settings);
        try (InputStream input = requireNonNull(HdfsInstallation.class.getResourceAsStream("log4j.properties"))) {
            Files.copy(input, configurationDirectory.resolve("log4j.properties"), StandardCopyOption.REPLACE_EXISTING);
        }
        List<String> classPath = new ArrayList<>();
        extraClassPath.forEach(entry -> classPath.add(entry.toAbsolutePath().toString()));
        classPath.add(configurationDirectory.toString());
        classPath.add(getClassPath());
        return ChildProcess.buildJavaCommand(
                jvmOptions, String.join(File.pathSeparator, classPath), mainClass, List.of(arguments));
    }

    /** Runs the command of {@link #prepareCommand}, with its output in {@code directory/daemon.log}. */
    public ChildProcess startDaemon(
            Path directory,
            Map<String, String> settings,
            List<String> jvmOptions,
            List<Path> extraClassPath,
            String mainClass,
            String... arguments)
            throws IOException {
        return ChildProcess.start(
                prepareCommand(directory, settings, jvmOptions, extraClassPath, mainClass, arguments),
                directory.resolve("daemon.log"));
    }
}
