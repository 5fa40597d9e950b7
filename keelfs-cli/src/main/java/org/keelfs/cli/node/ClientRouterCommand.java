package org.keelfs.cli.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.keelfs.cli.config.ClientPorts;
import org.keelfs.cli.config.ClusterOptions;
import org.keelfs.cli.config.NodeSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.config.SecuritySettings;
import org.keelfs.hdfs.router.RouterSpec;
import org.keelfs.metadata.api.proto.OpenSession.ClientPort;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keelfs client-router}. */
@Command(
        name = "client-router",
        description =
                "Runs a router for the clients on this machine, in the foreground. It also hides the death of a metadata"
                        + " machine. It listens on loopback, and needs no secret.")
public final class ClientRouterCommand implements Callable<Integer> {
    private static final Path UNPRIVILEGED_PORT_FILE = Path.of("/proc/sys/net/ipv4/ip_unprivileged_port_start");

    @Mixin
    private ClusterOptions cluster;

    @Option(
            names = "--port",
            paramLabel = "N",
            description =
                    "Default: 8019, or 819 for a secure cluster. The router also takes two ports at client.port-offset above it.")
    private @Nullable Integer portOption;

    @Option(
            names = "--single-user-machine",
            description =
                    "Allows a secure cluster's router a port that any account could bind, and so act as the router's clients.")
    private boolean singleUserMachine;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Configuration configuration = cluster.loadConfiguration();
        boolean secure = SecuritySettings.isSecure(configuration);
        int port = Objects.requireNonNullElse(portOption, secure ? 819 : 8019);
        int clientPortOffset = ClientPorts.getOffset(configuration, List.of(RouterSpec.getLoopbackAddress(port)));
        if (secure && !singleUserMachine) {
            requirePrivilegedPort(RouterSpec.getPortNumber(port, clientPortOffset, ClientPort.NATIVE));
        }
        return RouterCommand.runRouter(
                RouterSpec.forClientMachine(configuration, port)
                        .withServers(RouterServerFile.loadServers(configuration, getDirectory(configuration, port)))
                        .withClientPortOffset(clientPortOffset),
                cluster::loadConfiguration);
    }

    /** Under systemd's {@code DynamicUser=}, only the unit's {@code StateDirectory=} is writable. */
    private static Path getDirectory(Configuration configuration, int port) {
        String stateDirectory = System.getenv("STATE_DIRECTORY");
        return stateDirectory == null
                ? NodeSettings.getDirectory(configuration, "client-router-" + port)
                : Path.of(stateDirectory);
    }

    /** A client's connection to this router has no protection after its handshake. */
    private static void requirePrivilegedPort(int highestPort) throws IOException {
        int firstOpenPort = Integer.parseInt(
                Files.readAllLines(UNPRIVILEGED_PORT_FILE).getFirst().strip());
        if (highestPort >= firstOpenPort) {
            throw new ConfigurationException("any account could bind port " + highestPort
                    + " and act as this router's clients, because net.ipv4.ip_unprivileged_port_start is "
                    + firstOpenPort + "; choose a lower --port, or give --single-user-machine");
        }
    }
}
