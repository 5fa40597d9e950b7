package org.keelfs.cli.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.text.StringEscapeUtils;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.ConfigKey;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.config.SecuritySettings;
import org.keelfs.core.member.Members;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.hdfs.namenode.NameNodeSettings;
import org.keelfs.hdfs.router.RouterSpec;
import org.keelfs.hdfs.sasl.KerberosSettings;
import org.keelfs.hdfs.sasl.Protection;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.proto.OpenSession.ClientPort;

/** The Hadoop configuration with which any client reaches a cluster and follows its failovers. */
public final class ClientConfiguration {
    static final ConfigKey<Duration> RPC_TIMEOUT = ConfigKey.ofPositiveDuration(
            "client.rpc-timeout",
            "1s",
            "How long a Java client waits for a silent router before it tries the next. It bounds the outage when a"
                    + " metadata machine dies. It must exceed twice the round-trip time.");

    static final ConfigKey<Duration> DATA_TIMEOUT = ConfigKey.ofPositiveDuration(
            "client.data-timeout",
            "1250ms",
            "How long a client waits for a silent storage node before it uses another. A write pipeline adds 5 s for each node.");

    static final ConfigKey<Duration> RECOVERY_TIMEOUT = ConfigKey.ofPositiveDuration(
            "client.recovery-timeout",
            "10m",
            "How much longer than client.data-timeout a flush or close waits, for a pipeline's recovery or for safe mode to"
                    + " end. A writer that is blocked while it sends to a hung node waits as long.");

    static final List<ConfigKey<?>> KEYS =
            List.of(ClientPorts.OFFSET, RPC_TIMEOUT, DATA_TIMEOUT, RECOVERY_TIMEOUT, WriteWindow.KEY);

    /** About ten minutes of retries. */
    private static final String MAX_ATTEMPTS = "12000";

    private static final String PROVIDER_KEY_PREFIX = "dfs.client.failover.proxy.provider.";
    private static final String RPC_TIMEOUT_KEY = "ipc.client.rpc-timeout.ms";
    private static final String RPC_TIMEOUT_VARIABLE = "keelfs.java.rpc-timeout.ms";

    private ClientConfiguration() {}

    /** Returns the entries of {@code core-site.xml} and {@code hdfs-site.xml} together, with the shared port, which suits every library. */
    public static Map<String, String> createProperties(Configuration configuration) {
        Map<String, String> properties = new TreeMap<>(createCoreProperties(configuration));
        properties.putAll(createHdfsProperties(configuration, HostAliases::resolveNothing));
        return properties;
    }

    /** Returns the configuration that a Java client reads from the generated files. */
    public static org.apache.hadoop.conf.Configuration createHadoopConfiguration(Configuration configuration) {
        org.apache.hadoop.conf.Configuration hadoopConfiguration = createSharedPortConfiguration(configuration);
        createAddresses(configuration, ClientPort.JAVA, null).forEach(hadoopConfiguration::set);
        return hadoopConfiguration;
    }

    /** Returns a Hadoop configuration that holds {@link #createProperties}. It also reaches the previous release's routers. */
    public static org.apache.hadoop.conf.Configuration createSharedPortConfiguration(Configuration configuration) {
        org.apache.hadoop.conf.Configuration hadoopConfiguration = new org.apache.hadoop.conf.Configuration();
        createProperties(configuration).forEach(hadoopConfiguration::set);
        return hadoopConfiguration;
    }

    /** Writes {@code core-site.xml} and {@code hdfs-site.xml} into {@code directory}. */
    public static void writeFiles(Configuration configuration, Path directory) throws IOException {
        writeFiles(configuration, directory, null, List.of(), HostAliases::resolveNothing);
    }

    /** Returns what the operator who generates the files should change for faster writes, if anything. */
    public static Optional<String> findAdvice(Configuration configuration) {
        return WriteWindow.findAdvice(configuration);
    }

    /** Writes the files of clients that try {@code localRouter} first, if it is not null, and that can also name {@code otherClusters}. {@code resolver} returns further names of a host. */
    static void writeFiles(
            Configuration configuration,
            Path directory,
            @Nullable NodeAddress localRouter,
            List<Configuration> otherClusters,
            Function<String, List<String>> resolver)
            throws IOException {
        Map<String, String> coreProperties = new HashMap<>(createCoreProperties(configuration));
        // Only Java expands a variable. The Rust client, which would fail a held change, thus keeps its default
        // timeout.
        coreProperties.put(RPC_TIMEOUT_VARIABLE, formatMillis(configuration.get(RPC_TIMEOUT)));
        coreProperties.put(RPC_TIMEOUT_KEY, "${" + RPC_TIMEOUT_VARIABLE + "}");
        Map<String, String> hdfsProperties = createHdfsProperties(configuration, resolver);
        hdfsProperties.putAll(createAddresses(configuration, ClientPort.NATIVE, localRouter));
        if (localRouter != null) {
            String clusterId = configuration.get(ClusterSettings.CLUSTER_ID);
            hdfsProperties.compute("dfs.ha.namenodes." + clusterId, (_, names) -> "local," + names);
            hdfsProperties.put("dfs.client.failover.random.order." + clusterId, "false");
            coreProperties.computeIfPresent(
                    "hadoop.rpc.protection", (_, names) -> names + "," + Protection.AUTHENTICATION.getHadoopName());
        }
        Map<String, String> javaAddresses = createAddresses(configuration, ClientPort.JAVA, localRouter);
        for (Configuration other : otherClusters) {
            addNameservice(hdfsProperties, other, resolver);
            javaAddresses.putAll(createAddresses(other, ClientPort.JAVA, null));
        }
        Files.createDirectories(directory);
        writeFile(directory.resolve("core-site.xml"), coreProperties, Map.of());
        writeFile(directory.resolve("hdfs-site.xml"), hdfsProperties, javaAddresses);
    }

    /** Settings that Hadoop has only once keep their values. */
    private static void addNameservice(
            Map<String, String> hdfsProperties, Configuration cluster, Function<String, List<String>> resolver) {
        String clusterId = cluster.get(ClusterSettings.CLUSTER_ID);
        if (hdfsProperties.containsKey("dfs.ha.namenodes." + clusterId)) {
            throw new ConfigurationException("clients tell clusters apart by " + ClusterSettings.CLUSTER_ID.name()
                    + ", but two have '" + clusterId + "'");
        }
        // Another cluster's host can have this cluster's name.
        hdfsProperties.remove(PROVIDER_KEY_PREFIX + clusterId);
        createHdfsProperties(cluster, resolver).forEach(hdfsProperties::putIfAbsent);
        hdfsProperties.putAll(createAddresses(cluster, ClientPort.NATIVE, null));
        hdfsProperties.merge("dfs.nameservices", clusterId, (names, name) -> names + "," + name);
    }

    /** Returns the address of {@code port} at each metadata server's router, and at {@code localRouter} if it is not null. */
    private static Map<String, String> createAddresses(
            Configuration configuration, ClientPort port, @Nullable NodeAddress localRouter) {
        String keyPrefix = "dfs.namenode.rpc-address." + configuration.get(ClusterSettings.CLUSTER_ID) + ".";
        int offset = port == ClientPort.SHARED ? 0 : ClientPorts.getOffset(configuration);
        Map<String, String> addresses = new HashMap<>();
        Members.ofConfiguration(configuration)
                .servers()
                .addresses()
                .forEach((index, server) -> addresses.put(
                        keyPrefix + NodeKind.METADATA_SERVER.getNodeName(index), formatAddress(server, offset, port)));
        if (localRouter != null) {
            addresses.put(
                    keyPrefix + "local",
                    formatAddress(localRouter, ClientPorts.getOffset(configuration, List.of(localRouter)), port));
        }
        return addresses;
    }

    private static String formatAddress(NodeAddress router, int clientPortOffset, ClientPort port) {
        if (router.host().contains("_")) {
            throw new ConfigurationException(ClusterSettings.METADATA_SERVERS.name() + " has the host '" + router.host()
                    + "', but Hadoop's client cannot use a host name with an underscore");
        }
        return router.host() + ":" + RouterSpec.getPortNumber(router.port(), clientPortOffset, port);
    }

    private static Map<String, String> createCoreProperties(Configuration configuration) {
        String timeoutMillis = formatMillis(configuration.get(RPC_TIMEOUT));
        Map<String, String> properties = new HashMap<>(Map.of(
                "fs.defaultFS",
                "hdfs://" + configuration.get(ClusterSettings.CLUSTER_ID),
                RPC_TIMEOUT_KEY,
                timeoutMillis,
                // A router answers the ping, so that only its own silence causes a timeout.
                "ipc.ping.interval",
                formatMillis(configuration.get(RPC_TIMEOUT).plusMillis(1).dividedBy(2)),
                // A reader asks storage nodes for the length of an open block, and by default tries a dead one 45 more
                // times.
                "ipc.client.connect.max.retries.on.timeouts",
                "1",
                "ipc.client.connect.timeout",
                timeoutMillis,
                // HBase would exclude a node for six hours after one timeout, which leaves a small cluster's logs short
                // of replicas.
                "hbase.regionserver.async.wal.max.exclude.datanode.count",
                "0"));
        if (SecuritySettings.isSecure(configuration)) {
            properties.put("hadoop.security.authentication", "kerberos");
            properties.put("hadoop.security.auth_to_local", configuration.get(KerberosSettings.AUTH_TO_LOCAL));
            properties.put(
                    "hadoop.rpc.protection",
                    configuration.get(KerberosSettings.RPC_PROTECTION).getHadoopName());
            // After a handshake with a hung router, the client sleeps for up to 5 s before each retry. It needs one
            // retry,
            // because only that renews an expired login once the renewal thread has ended at a failure of the KDC.
            properties.put("ipc.client.connect.max.retries.on.sasl", "1");
            properties.put("hadoop.kerberos.keytab.login.autorenewal.enabled", "true");
        }
        return properties;
    }

    private static Map<String, String> createHdfsProperties(
            Configuration configuration, Function<String, List<String>> resolver) {
        String clusterId = configuration.get(ClusterSettings.CLUSTER_ID);
        List<NodeAddress> servers = configuration.get(ClusterSettings.METADATA_SERVERS);
        Map<String, String> properties = createAddresses(configuration, ClientPort.SHARED, null);
        List<String> serverNames = Members.ofConfiguration(configuration).servers().addresses().keySet().stream()
                .map(NodeKind.METADATA_SERVER::getNodeName)
                .toList();
        for (NodeAddress address : servers) {
            // A client of hdfs://HOST:PORT/ must also retry the error with which a router answers its ping.
            for (String alias : HostAliases.listAliases(address.host(), resolver)) {
                properties.put(
                        PROVIDER_KEY_PREFIX + alias,
                        "org.apache.hadoop.hdfs.server.namenode.ha.IPFailoverProxyProvider");
            }
        }
        // Those providers would also make a client of webhdfs://HOST:PORT/ repeat changes, which have no call id there.
        properties.put("dfs.http.client.failover.max.attempts", "0");
        if (SecuritySettings.isSecure(configuration)) {
            properties.put(
                    "dfs.namenode.kerberos.principal",
                    configuration.get(KerberosSettings.PRINCIPAL).toString());
            properties.put("dfs.encrypt.data.transfer.cipher.suites", "AES/CTR/NoPadding");
        }
        properties.put("dfs.nameservices", clusterId);
        properties.put("dfs.ha.namenodes." + clusterId, String.join(",", serverNames));
        // Even a single server needs this provider: only an HA client retries a call that safe mode refused.
        properties.put(
                PROVIDER_KEY_PREFIX + clusterId,
                "org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider");
        properties.put("dfs.client.failover.sleep.base.millis", "10");
        properties.put("dfs.client.failover.sleep.max.millis", "50");
        properties.put("dfs.client.failover.max.attempts", MAX_ATTEMPTS);
        properties.put("dfs.client.retry.max.attempts", MAX_ATTEMPTS);
        // A stream that has all of its blocks never continues in a file that has replaced the one it opened.
        properties.put("dfs.client.read.prefetch.size", Long.toString(GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH));
        // A stream sleeps for up to one window before it first opens its file again. All rounds take as long as
        // Hadoop's three.
        properties.put("dfs.client.retry.window.base", "200");
        properties.put("dfs.client.max.block.acquire.failures", "12");
        // Safe here, because the server refuses a pipeline with fewer than the minimum number of replicas.
        properties.put("dfs.client.block.write.replace-datanode-on-failure.best-effort", "true");
        // By default a stream keeps a shrunken pipeline, and an idle one fails at its sixth lost member.
        properties.put("dfs.client.block.write.replace-datanode-on-failure.policy", "ALWAYS");
        properties.put("dfs.client.pipeline.recovery.max-retries", "50");
        // Each failed setup of a new block excludes one node, and a partitioned rack can cause more than Hadoop's
        // three.
        properties.put("dfs.client.block.write.retries", "10");
        properties.put("dfs.client.socket.send.buffer.size", Integer.toString(WriteWindow.SEND_BUFFER_BYTES));
        properties.put(
                "dfs.client.write.max-packets-in-flight",
                Integer.toString(WriteWindow.getMaxPacketsInFlight(configuration)));
        properties.put("dfs.client.socket-timeout", formatMillis(configuration.get(DATA_TIMEOUT)));
        // A read tries every cached connection to a dead node in turn, so they expire within one timeout.
        properties.put("dfs.client.socketcache.expiryMsec", formatMillis(configuration.get(DATA_TIMEOUT)));
        properties.put(
                "dfs.datanode.socket.write.timeout",
                formatMillis(configuration.get(DATA_TIMEOUT).plus(configuration.get(RECOVERY_TIMEOUT))));
        properties.put(
                "dfs.blocksize", configuration.get(NameNodeSettings.BLOCK_SIZE).toString());
        properties.put(
                "dfs.replication",
                configuration.get(NameNodeSettings.REPLICATION).toString());
        return properties;
    }

    /**
     * A property whose entry in {@code javaValues} differs gets both values. Hadoop and Go take a property's last value, and
     * hdfs-native and libhdfs3 its first, so one directory serves all of them.
     */
    private static void writeFile(Path file, Map<String, String> properties, Map<String, String> javaValues)
            throws IOException {
        StringBuilder text = new StringBuilder("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<configuration>\n");
        new TreeMap<>(properties).forEach((name, value) -> {
            text.append("  <property>\n    <name>%s</name>\n".formatted(name));
            List<String> values = Stream.of(value, javaValues.getOrDefault(name, value))
                    .distinct()
                    .toList();
            if (values.size() > 1) {
                text.append(
                        "    <!-- Keep both values: Rust and C++ clients read the first, Java and Go the second. -->\n");
            }
            values.forEach(
                    entry -> text.append("    <value>%s</value>\n".formatted(StringEscapeUtils.escapeXml10(entry))));
            text.append("  </property>\n");
        });
        Files.writeString(file, text.append("</configuration>\n"));
    }

    /** Hadoop reads timeouts as 32-bit integers, and adds to some of them. */
    private static String formatMillis(Duration timeout) {
        return Long.toString(Math.min(timeout.toMillis(), Integer.MAX_VALUE / 2));
    }
}
