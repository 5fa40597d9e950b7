package org.keelfs.cli.node;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JVM's ahead-of-time cache for metadata servers: linked classes and method profiles from a training run. It lies
 * beside the jars, because it is valid only for them and for the JDK that created it. The JVM ignores an invalid one.
 */
public final class AotCache {
    /** The system property that is true in the server whose run creates the cache. */
    public static final String TRAINING_PROPERTY = "keelfs.training";

    private static final Logger LOG = LoggerFactory.getLogger(AotCache.class);

    /** Excludes the classes that the JVM generates: method handle forms, proxies, and lambdas (named with a "+"). */
    private static final Pattern INITIALIZED_CLASS =
            Pattern.compile("Initializing '(?!java/lang/invoke/|[\\w/]*\\$Proxy\\d)([\\w/$]+)'");

    private AotCache() {}

    public static Path getFile() {
        return Path.of(System.getProperty("java.class.path").split(File.pathSeparator)[0])
                .toAbsolutePath()
                .resolveSibling("metadata-server.aot");
    }

    /** Stores the classes that a training run initialized, from its {@code -Xlog:class+init} output. */
    public static void writeClassList(Path initializationLog) throws IOException {
        Files.write(
                getClassListFile(),
                INITIALIZED_CLASS
                        .matcher(Files.readString(initializationLog))
                        .results()
                        .map(match -> match.group(1).replace('/', '.'))
                        .toList());
    }

    /**
     * Initializes the classes of the training run, which a standby would otherwise do under full load, in its first
     * second as the active.
     */
    public static void initializeClasses() {
        try {
            if (Files.exists(getClassListFile())) {
                for (String className : Files.readAllLines(getClassListFile())) {
                    Class.forName(className);
                }
            }
        } catch (IOException | ClassNotFoundException e) {
            LOG.warn(
                    "{} does not fit this installation; run 'keelfs train' again: {}",
                    getClassListFile(),
                    e.toString());
        }
    }

    private static Path getClassListFile() {
        return getFile().resolveSibling("metadata-server.classes");
    }
}
