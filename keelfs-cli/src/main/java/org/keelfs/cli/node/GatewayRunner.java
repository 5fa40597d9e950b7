package org.keelfs.cli.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CountDownLatch;
import org.keelfs.cli.config.ClientConfiguration;
import org.keelfs.cli.config.ClusterOptions;
import org.keelfs.cli.config.Reloader;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.cli.support.SignalLogger;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that both gateway commands have, and the life of their process. */
final class GatewayRunner {
    @FunctionalInterface
    interface GatewayFactory {
        AutoCloseable startGateway(
                Configuration configuration,
                org.apache.hadoop.conf.Configuration clientConfiguration,
                InetSocketAddress address)
                throws IOException;
    }

    @Mixin
    private ClusterOptions cluster;

    @Option(
            names = "--host",
            defaultValue = "127.0.0.1",
            description = "The name or address to listen on. Default: ${DEFAULT-VALUE}.")
    private String host;

    /** Serves until the process ends. */
    int runGateway(int port, GatewayFactory factory) throws Exception {
        if (port < 1 || port > 65_535) {
            throw new ConfigurationException("--port must be 1 to 65535, got " + port);
        }
        Configuration configuration = cluster.loadConfiguration();
        StartupWaits.awaitLocalHost(host, configuration);
        Reloader.start(configuration, cluster::loadConfiguration, host);
        try (SignalLogger _ = new SignalLogger();
                AutoCloseable _ = factory.startGateway(
                        configuration,
                        ClientConfiguration.createSharedPortConfiguration(configuration),
                        new InetSocketAddress(host, port))) {
            new CountDownLatch(1).await();
        }
        return ExitCode.SUCCESS;
    }
}
