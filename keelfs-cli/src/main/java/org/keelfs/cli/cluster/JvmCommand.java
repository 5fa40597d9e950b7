package org.keelfs.cli.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.node.AotCache;
import org.keelfs.cli.support.Resources;

/** Builds the command line of a node process, with the same JVM options that {@code bin/keelfs} would use. */
final class JvmCommand {
    private static final String MAIN_CLASS = "org.keelfs.cli.Keelfs";

    private JvmCommand() {}

    static List<String> create(NodeKind kind, List<String> extraOptions, List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(readOptions("common"));
        command.addAll(readOptions(kind.getCommandName()));
        if (kind == NodeKind.METADATA_SERVER && Files.exists(AotCache.getFile())) {
            command.add("-XX:AOTCache=" + AotCache.getFile());
        }
        String environmentOptions = System.getenv().getOrDefault("KEELFS_" + kind.name() + "_OPTS", "");
        Arrays.stream(environmentOptions.split("\\s+"))
                .filter(option -> !option.isEmpty())
                .forEach(command::add);
        command.addAll(extraOptions);
        command.add(MAIN_CLASS);
        command.add(kind.getCommandName());
        command.addAll(arguments);
        return command;
    }

    /** Returns this JVM's class path with absolute entries. */
    static String getClassPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }

    private static List<String> readOptions(String fileName) throws IOException {
        return Resources.readText("jvm/" + fileName + ".options")
                .lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                .toList();
    }
}
