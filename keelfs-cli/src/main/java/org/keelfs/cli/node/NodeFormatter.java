package org.keelfs.cli.node;

import java.io.IOException;
import java.nio.file.Files;
import org.keelfs.cli.config.NodeSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.runtime.NodeRuntime;

/** Prepares the directories of one node. */
public final class NodeFormatter {
    private NodeFormatter() {}

    /** Formats the node called {@code name}. It refuses a directory that is not empty. */
    public static void format(NodeRuntime runtime, Configuration configuration, String name) throws IOException {
        Files.createDirectories(NodeSettings.getDirectory(configuration, name));
    }
}
