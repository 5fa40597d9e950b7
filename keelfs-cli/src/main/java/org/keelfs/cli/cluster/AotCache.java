package org.keelfs.cli.cluster;

import java.io.File;
import java.nio.file.Path;

/**
 * The JVM's ahead-of-time cache for metadata servers: linked classes and method profiles from a training run. It lies
 * beside the jars, because it is valid only for them and for the JDK that created it. The JVM ignores an invalid one.
 */
public final class AotCache {
    private AotCache() {}

    public static Path getFile() {
        return Path.of(JvmCommand.getClassPath().split(File.pathSeparator)[0]).resolveSibling("metadata-server.aot");
    }
}
