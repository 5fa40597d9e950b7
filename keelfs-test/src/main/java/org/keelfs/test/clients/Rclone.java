package org.keelfs.test.clients;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.keelfs.core.net.NodeAddress;

/** Builds commands for rclone, whose HDFS client is written in Go. */
public final class Rclone {
    private Rclone() {}

    /** Returns whether tests are to run it: it is on the PATH, or this is CI, where its absence must fail them. */
    public static boolean isAvailable() throws InterruptedException {
        return Programs.isAvailable("rclone", "version");
    }

    /** Returns a command that repeats no failed transfer. In {@code arguments}, {@code :hdfs:/PATH} names a cluster file. */
    public static List<String> buildCommand(List<NodeAddress> servers, String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                "rclone",
                "--config=/dev/null",
                "--retries=1",
                "--low-level-retries=1",
                "--hdfs-namenode=" + servers.stream().map(NodeAddress::toString).collect(Collectors.joining(",")),
                "--hdfs-username=" + System.getProperty("user.name")));
        command.addAll(List.of(arguments));
        return command;
    }
}
