package org.keelfs.test.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.gson.JsonParser;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.security.PrivilegedExceptionAction;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.ha.HAServiceProtocol.HAServiceState;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.HAUtilClient;
import org.apache.hadoop.hdfs.NameNodeProxiesClient;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.web.WebHdfsFileSystem;
import org.apache.hadoop.security.Credentials;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.security.token.Token;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.LocalKdc;
import org.keelfs.cli.cluster.PortRange;
import org.keelfs.cli.config.ClientConfiguration;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.gateway.HttpGateway;
import org.keelfs.gateway.client.GatewayLogin;
import org.keelfs.hdfs.router.Router;
import org.keelfs.hdfs.router.RouterSpec;
import org.keelfs.test.clients.DeltaLake;
import org.keelfs.test.clients.Programs;
import org.keelfs.test.clients.Rclone;

/** Unmodified clients of a secure cluster with a real KDC, a gateway and a local router. */
class KerberosIT {
    private static final String PROXY_GROUPS = "hive:lab, yarn:*";
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private interface Round {
        void runRound(String path) throws Exception;
    }

    private record Outcome(int exitCode, String output) {}

    @TempDir
    static java.nio.file.Path directory;

    private static LocalCluster cluster;
    private static FileSystem admin;
    private static HttpGateway gateway;
    private static PortRange routerPort;
    private static Router localRouter;

    @BeforeAll
    static void startCluster() throws Exception {
        assumeTrue(Programs.isAvailable("klist", "-V"));
        cluster = LocalCluster.start(
                directory.resolve("cluster"),
                ClusterSpec.DEFAULT
                        .withStorageNodes(3, 3)
                        .withSecurity()
                        .withSettings(Map.of(
                                "kerberos.auth-to-local",
                                        "RULE:[2:$1-$2](etl-.*)s/.*/alice/ RULE:[2:$1](gateway) RULE:[1:$1](admin|alice|hive|yarn)",
                                "security.group-memberships", "alice:lab",
                                "security.proxy-hosts", "gateway:127.0.0.1, hive:*, yarn:10.0.0.0/8",
                                "security.proxy-groups", PROXY_GROUPS,
                                "security.proxy-users", "gateway:*")));
        cluster.getKdc().addPrincipals("others", "hive", "yarn", "etl/node1", "stranger");
        admin = cluster.createFileSystem();
        admin.setPermission(new Path("/"), new FsPermission((short) 0777));
        gateway = new HttpGateway(
                cluster.getConfiguration(),
                ClientConfiguration.createSharedPortConfiguration(cluster.getConfiguration()),
                new InetSocketAddress("127.0.0.1", 0),
                List.of());
        routerPort = PortRange.reserve(1);
        localRouter = new Router(RouterSpec.forClientMachine(cluster.getConfiguration(), routerPort.getFirstPort()));
        requireSuccess("kinit", "-kt", cluster.getKdc().getKeytab("alice").toString(), "alice");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        try (var _ = cluster;
                var _ = routerPort;
                var _ = localRouter;
                var _ = gateway;
                var _ = admin) {}
    }

    @Test
    void goHandshakeThroughALocalRouterSurvivesARestartAfterEachStep() throws Exception {
        assumeTrue(Rclone.isAvailable());
        admin.mkdirs(new Path("/interrupted/entry"));
        HandshakeInterrupter.Fault restart = () ->
                cluster.restart(cluster.getNodeNames(NodeKind.METADATA_SERVER).toArray(String[]::new));
        try (var interrupter = new HandshakeInterrupter(routerPort.getFirstPort(), List.of(restart, restart))) {
            assertThat(requireSuccess(
                            createRcloneCommand(List.of(interrupter.getAddress()), "lsf", ":hdfs:/interrupted")))
                    .isEqualToIgnoringNewLines("entry/");
        }
    }

    @Test
    void clientsContinueThroughAFailoverAndAColdRestartWithoutTheKdc() throws Exception {
        UserGroupInformation renewedLogin = logIn("others", "hive");
        java.nio.file.Path renewedKeytab = cluster.getKdc().getKeytab("others");
        GatewayLogin.replaceTicket(renewedLogin, renewedKeytab);
        assertThat(openAs(renewedLogin).exists(new Path("/"))).isTrue();
        GatewayLogin.replaceTicket(renewedLogin, renewedKeytab);
        FileSystem alice = openAs(logIn("alice", "alice"));
        Token<?> cancelledToken = alice.getDelegationToken("yarn");
        cancelToken(cancelledToken, logIn("alice", "alice"));
        Token<?> token = alice.getDelegationToken("yarn");
        Map<String, Round> clients = new LinkedHashMap<>();
        clients.put("kerberos", createRound(alice));
        clients.put("token", createRound(openAs(holdToken(token))));
        clients.put("local-router", createRound(openAs(logIn("alice", "alice"), createLocalRouterConfiguration())));
        clients.put("curl", path -> {
            callGateway("--negotiate", "-u:", "-L", "-XPUT", "--data-binary", path, getUrl(path, "CREATE"));
            assertThat(callGateway("-L", getUrl(path, "OPEN&delegation=" + token.encodeToUrlString())))
                    .isEqualTo(path);
        });
        if (Rclone.isAvailable()) {
            clients.put("rclone", path -> {
                java.nio.file.Path source = Files.writeString(directory.resolve("rclone-source"), path);
                NodeAddress router = RouterSpec.getLoopbackAddress(routerPort.getFirstPort());
                requireSuccess(createRcloneCommand(List.of(router), "copyto", source.toString(), ":hdfs:" + path));
                assertThat(requireSuccess(createRcloneCommand(List.of(router), "cat", ":hdfs:" + path)))
                        .isEqualTo(path);
            });
        }
        if (DeltaLake.isAvailable()) {
            clients.put(
                    "deltalake",
                    path -> requireSuccess(DeltaLake.buildAppendCommand(
                                    cluster.getDirectory().resolve("client-conf"), "hdfs://keelfs" + path, 3, 10_000)
                            .toArray(String[]::new)));
        }
        // Go does not store the tickets that it gets.
        requireSuccess("kvno", "keelfs/keelfs");

        AtomicBoolean stopping = new AtomicBoolean();
        IdentityHashMap<Future<?>, AtomicInteger> roundCounts = new IdentityHashMap<>();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            clients.forEach((name, client) -> {
                AtomicInteger roundCount = new AtomicInteger();
                roundCounts.put(
                        threads.submit(() -> {
                            while (!stopping.get()) {
                                client.runRound("/outage-" + name + "-" + roundCount.get());
                                roundCount.incrementAndGet();
                                Thread.sleep(20);
                            }
                            return null;
                        }),
                        roundCount);
            });
            try {
                awaitRounds(roundCounts);
                cluster.kill(LocalKdc.NODE_NAME);
                assertThatThrownBy(() -> GatewayLogin.replaceTicket(renewedLogin, renewedKeytab))
                        .isInstanceOf(IOException.class);
                // Another user makes a new connection with the earlier service ticket.
                assertThat(openAs(UserGroupInformation.createProxyUser("alice", renewedLogin))
                                .exists(new Path("/")))
                        .isTrue();
                cluster.kill(cluster.getActiveServerName());
                awaitRounds(roundCounts);
                cluster.restart(cluster.getNodeNames(NodeKind.METADATA_SERVER).toArray(String[]::new));
                awaitRounds(roundCounts);
                assertThatThrownBy(() -> openAs(holdToken(cancelledToken)).exists(new Path("/")))
                        .hasMessageContaining("has been cancelled");
            } finally {
                stopping.set(true);
                cluster.startAll();
            }
        }
        for (Future<?> loop : roundCounts.keySet()) {
            loop.get();
        }
        assertThat(admin.globStatus(new Path("/outage-*")))
                .allMatch(file -> file.getOwner().equals("alice"));
    }

    @Test
    void mapsPrincipalsByTheRulesAndRefusesTheRest() throws Exception {
        for (Configuration configuration :
                List.of(cluster.createClientConfiguration(), createLocalRouterConfiguration())) {
            FileSystem etl = openAs(logIn("others", "etl/node1"), configuration);
            etl.create(new Path("/mapped")).close();
            assertThat(admin.getFileStatus(new Path("/mapped")).getOwner()).isEqualTo("alice");

            assertThatThrownBy(() -> openAs(UserGroupInformation.createRemoteUser("admin"), configuration)
                            .exists(new Path("/")))
                    .hasMessageContaining("Client cannot authenticate via:[TOKEN, KERBEROS]");
        }
        Outcome stranger = runProgram(
                "sh",
                "-c",
                "export KRB5CCNAME=\"$KRB5CCNAME-2\"; kinit -kt \"$1\" stranger && curl -s --negotiate -u: --cacert \"$2\" \"$3\"",
                "sh",
                cluster.getKdc().getKeytab("others").toString(),
                getTrustFile(),
                getUrl("/", "GETFILESTATUS"));
        assertThat(stranger.output()).contains("kerberos.auth-to-local maps", "to no user");
    }

    @Test
    void letsAProxyUserActOnlyForItsGroupsAndFromItsHosts() throws Exception {
        UserGroupInformation hive = logIn("others", "hive");
        for (Configuration configuration :
                List.of(cluster.createClientConfiguration(), createLocalRouterConfiguration())) {
            openAs(UserGroupInformation.createProxyUser("alice", hive), configuration)
                    .create(new Path("/proxied"))
                    .close();
            assertThat(admin.getFileStatus(new Path("/proxied")).getOwner()).isEqualTo("alice");

            for (String user : List.of("bob", "admin")) {
                assertThatThrownBy(() -> openAs(UserGroupInformation.createProxyUser(user, hive), configuration)
                                .getStatus())
                        .hasMessageContaining("hive is not allowed to impersonate " + user);
            }
        }
        assertThatThrownBy(() -> openAs(UserGroupInformation.createProxyUser("alice", logIn("others", "yarn")))
                        .exists(new Path("/")))
                .hasMessageContaining("security.proxy-hosts does not list yarn:127.0.0.1");
        awaitAuditLine(
                "ugi=alice (auth:PROXY) via hive@KEELFS.TEST (auth:KERBEROS)",
                "cmd=create\tsrc=/proxied",
                "perm=alice:supergroup:rw-r--r--");
        awaitAuditLine("allowed=false\tugi=bob (auth:PROXY) via hive@", "cmd=impersonate");
    }

    @Test
    void auditsTheProxyOfASuperuserCall() throws Exception {
        var proxied =
                (DistributedFileSystem) openAs(UserGroupInformation.createProxyUser("alice", logIn("others", "hive")));

        assertThatThrownBy(proxied::saveNamespace).hasMessageContaining("needs a superuser");
        ((DistributedFileSystem) admin).getDataNodeStats();

        awaitAuditLine("allowed=false\tugi=alice (auth:PROXY) via hive@", "cmd=saveNamespace");
        awaitAuditLine("allowed=true\tugi=admin", "(auth:KERBEROS)", "cmd=datanodeReport");
    }

    @Test
    void refusesTheTokenOfAProxyUserThatMayNoLongerActForItsOwner() throws Exception {
        Token<?> token = openAs(UserGroupInformation.createProxyUser("alice", logIn("others", "hive")))
                .getDelegationToken("hive");
        assertThat(openAs(holdToken(token)).exists(new Path("/"))).isTrue();

        try {
            restartServersWithProxyGroups("yarn:*");
            assertThatThrownBy(() -> openAs(holdToken(token)).exists(new Path("/")))
                    .hasMessageContaining("hive is not allowed to impersonate alice");
        } finally {
            restartServersWithProxyGroups(PROXY_GROUPS);
        }
    }

    @Test
    void keepsEachNodesFilesFromOtherAccounts() throws IOException {
        for (String name : List.of("metadata-0", "journal-0", "storage-0")) {
            for (java.nio.file.Path nodeDirectory : List.of(
                    cluster.getNode(name).getDirectory(), cluster.getNode(name).getDataDirectory())) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(nodeDirectory)))
                        .as(nodeDirectory.toString())
                        .isEqualTo("rwx------");
            }
        }
    }

    @Test
    void movesABusyConnectionToANewerTokenAndThenNamesItsEnd() throws Exception {
        UserGroupInformation alice = logIn("alice", "alice");
        Token<?> firstToken = openAs(alice).getDelegationToken("yarn");
        Token<?> secondToken = openAs(alice).getDelegationToken("yarn");
        UserGroupInformation job = holdToken(firstToken);
        FileSystem firstClient = openAs(job);
        assertThat(firstClient.mkdirs(new Path("/job/first"))).isTrue();
        assertThatThrownBy(() -> firstClient.getDelegationToken("yarn")).hasMessageContaining("only with Kerberos");
        long expiryMillis = runAs(logIn("others", "yarn"), () -> firstToken.renew(cluster.createClientConfiguration()));
        assertThat(expiryMillis).isGreaterThan(System.currentTimeMillis());

        job.addToken(secondToken);
        cancelToken(firstToken, alice);
        assertThat(firstClient.mkdirs(new Path("/job/second"))).isTrue();

        cancelToken(secondToken, alice);
        assertThatThrownBy(firstClient::getStatus).hasMessageContaining("has been cancelled");
        awaitAuditLine("ugi=alice (auth:TOKEN)", "src=/job/second", "token=");
    }

    @Test
    void servesDeltaLakeWithOnlyATokenAndNamesItsCancellation() throws Exception {
        assumeTrue(DeltaLake.isAvailable());
        Credentials tokens = new Credentials();
        Token<?> token = admin.addDelegationTokens("", tokens)[0];
        java.nio.file.Path tokenFile = directory.resolve("delta.token");
        tokens.writeTokenStorageFile(new Path(tokenFile.toUri()), new Configuration());
        List<String> command = new ArrayList<>(
                List.of("env", "KRB5CCNAME=" + directory.resolve("absent"), "HADOOP_TOKEN_FILE_LOCATION=" + tokenFile));
        command.addAll(DeltaLake.buildAppendCommand(
                cluster.getDirectory().resolve("client-conf"), "hdfs://keelfs/delta", 1, 10_000));

        requireSuccess(command.toArray(String[]::new));
        assertThat(admin.getFileStatus(new Path("/delta")).getOwner()).isEqualTo("admin");

        cancelToken(token, logIn("admin", "admin"));
        assertThat(runProgram(command.toArray(String[]::new)).output()).contains("has been cancelled");
    }

    @Test
    void namesTheCauseAtOnceIfTheKeytabLacksTheTicketsKey() throws Exception {
        cluster.getKdc().rotateKey("undistributed", "keelfs/keelfs");
        try {
            assertThatThrownBy(() -> openAs(logIn("alice", "alice")).exists(new Path("/")))
                    .hasMessageContaining("Authentication failed")
                    .hasMessageContaining("kerberos.keytab-file");
        } finally {
            cluster.getKdc().rotateKey("keelfs", "keelfs/keelfs");
        }
    }

    @Test
    void tellsATokenHolderTheRoleOfEachServer() throws Exception {
        UserGroupInformation holder = holdToken(admin.getDelegationToken(""));
        Configuration configuration = cluster.createClientConfiguration();
        List<ClientProtocol> servers = runAs(holder, () -> createServerProxies(configuration));

        await().atMost(TIMEOUT).untilAsserted(() -> {
            List<HAServiceState> roles = new ArrayList<>();
            for (ClientProtocol server : servers) {
                roles.add(server.getHAServiceState());
            }
            assertThat(roles).containsExactlyInAnyOrder(HAServiceState.ACTIVE, HAServiceState.STANDBY);
        });
    }

    @Test
    void refusesATokenWithAWrongPassword() throws Exception {
        Token<?> token = admin.getDelegationToken("admin");
        Token<?> altered = new Token<>(token.getIdentifier(), new byte[32], token.getKind(), token.getService());

        assertThatThrownBy(() -> openAs(holdToken(altered)).exists(new Path("/")))
                .hasMessageContaining("wrong password");
        assertThatThrownBy(() -> cancelToken(altered, logIn("admin", "admin"))).hasMessageContaining("wrong password");
        assertThat(callGateway(getUrl("/", "GETFILESTATUS&delegation=" + altered.encodeToUrlString())))
                .contains("wrong password");
    }

    @Test
    void namesTheCauseToAGoClientThatProtectsNothing() throws Exception {
        assumeTrue(Rclone.isAvailable());
        List<NodeAddress> routers = cluster.getConfiguration().get(ClusterSettings.METADATA_SERVERS);

        assertThat(runProgram(createRcloneCommand(routers, "lsd", ":hdfs:/")).output())
                .contains("keelfs client-router");
        assertThat(runProgram(Rclone.buildCommand(routers, "lsd", ":hdfs:/").toArray(String[]::new))
                        .output())
                .contains("SIMPLE authentication is not enabled");
    }

    @Test
    void acceptsOldAndNewTicketsAfterTheServiceKeyIsRotated() throws Exception {
        UserGroupInformation earlierLogin = logIn("alice", "alice");
        assertThat(openAs(earlierLogin).exists(new Path("/"))).isTrue();

        cluster.getKdc().rotateKey("keelfs", "keelfs/keelfs");

        assertThat(openAs(logIn("alice", "alice")).exists(new Path("/"))).isTrue();
        // Another address makes a new connection with the earlier ticket.
        assertThat(openAs(earlierLogin, createLocalRouterConfiguration()).exists(new Path("/")))
                .isTrue();
    }

    @Test
    void servesWebHdfsOnlyForATicketOrAToken() throws Exception {
        assertThat(callGateway("-i", getUrl("/", "LISTSTATUS&user.name=admin")))
                .contains("401", "WWW-Authenticate: Negotiate");
        assertThat(callGateway("-i", "-HAuthorization: Negotiate AAAA", getUrl("/", "LISTSTATUS")))
                .contains("401");
        assertThat(callGateway("--negotiate", "-u:", getUrl("/", "LISTSTATUS&doas=admin")))
                .contains("AccessControlException");
        String token = JsonParser.parseString(callGateway("--negotiate", "-u:", getUrl("/", "GETDELEGATIONTOKEN")))
                .getAsJsonObject()
                .getAsJsonObject("Token")
                .get("urlString")
                .getAsString();

        assertThat(callGateway("--interface", "127.0.0.2", "-XPUT", getUrl("/web", "MKDIRS&delegation=" + token)))
                .contains("true");
        String feedUrl = "https://localhost:" + gateway.getPort() + "/changes/web?delegation=" + token;
        long position = JsonParser.parseString(callGateway(feedUrl))
                .getAsJsonObject()
                .getAsJsonObject("Changes")
                .get("txid")
                .getAsLong();
        FutureTask<String> poll = new FutureTask<>(() -> callGateway(feedUrl + "&timeout=300&from=" + position));
        Thread.startVirtualThread(poll);
        for (String operation : List.of("-XGET GETDELEGATIONTOKEN", "-XPUT RENEWDELEGATIONTOKEN&token=" + token)) {
            String[] parts = operation.split(" ", 2);
            assertThat(callGateway(parts[0], getUrl("/", parts[1] + "&delegation=" + token)))
                    .contains("only with Kerberos");
        }
        assertThat(callGateway("--negotiate", "-u:", "-XPUT", getUrl("/", "RENEWDELEGATIONTOKEN&token=" + token)))
                .contains("\"long\"");
        assertThat(callGateway("--negotiate", "-u:", "-XPUT", getUrl("/", "CANCELDELEGATIONTOKEN&token=" + token)))
                .isEmpty();
        assertThat(callGateway(getUrl("/web", "GETFILESTATUS&delegation=" + token)))
                .contains("InvalidToken", "has been cancelled");
        assertThat(callGateway("--negotiate", "-u:", "-XPUT", getUrl("/web/later", "MKDIRS")))
                .contains("true");
        assertThat(poll.get()).contains("InvalidToken").doesNotContain("later");
        awaitAuditLine(
                "ugi=alice (auth:PROXY) via gateway/localhost@",
                "ip=/127.0.0.2\tcmd=mkdirs\tsrc=/web",
                "gateway=/127.0.0.1");
    }

    @Test
    void servesHadoopsWebHdfsClientWithATicketAndWithAToken() throws Exception {
        KeyStore authorities = KeyStore.getInstance("PKCS12");
        authorities.load(null, null);
        try (InputStream pem = Files.newInputStream(java.nio.file.Path.of(getTrustFile()));
                OutputStream store = Files.newOutputStream(directory.resolve("trust.p12"))) {
            authorities.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
            authorities.store(store, "changeit".toCharArray());
        }
        Configuration configuration = cluster.createClientConfiguration();
        configuration.set("fs.defaultFS", "swebhdfs://localhost:" + gateway.getPort());
        configuration.set("hadoop.ssl.client.conf", "absent.xml");
        configuration.set(
                "ssl.client.truststore.location", directory.resolve("trust.p12").toString());
        configuration.set("ssl.client.truststore.password", "changeit");
        configuration.set("ssl.client.truststore.type", "PKCS12");
        FileSystem alice = openAs(logIn("alice", "alice"), configuration);

        createRound(alice).runRound("/swebhdfs-ticket");
        createRound(openAs(holdToken(alice.getDelegationToken("alice")), configuration))
                .runRound("/swebhdfs-token");

        // The client has fetched this token by itself, and must replace it.
        ((WebHdfsFileSystem) alice).cancelDelegationToken(((WebHdfsFileSystem) alice).getRenewToken());
        createRound(alice).runRound("/swebhdfs-second-token");

        assertThat(admin.getFileStatus(new Path("/swebhdfs-token")).getOwner()).isEqualTo("alice");
    }

    @Test
    void showsTheGatewaysMetricsOnlyForACertificate() throws Exception {
        String url = "https://localhost:" + gateway.getPort();
        java.nio.file.Path files = cluster.getDirectory().resolve("tls");

        assertThat(callGateway(url + "/metrics")).contains("need a client certificate");
        assertThat(callGateway(
                        "--cert",
                        files.resolve("node.pem").toString(),
                        "--key",
                        files.resolve("node-key.pem").toString(),
                        url + "/metrics"))
                .contains("keelfs_ready");
        await().atMost(TIMEOUT).until(() -> callGateway(url + "/ready").equals("ready\n"));
    }

    @Test
    void auditsTheResolvedPathAndTheNewModeOrOwner() throws Exception {
        admin.mkdirs(new Path("/audited/target"));
        admin.create(new Path("/audited/file")).close();
        Path idPath = new Path(
                "/.reserved/.inodes/" + ((HdfsFileStatus) admin.getFileStatus(new Path("/audited/file"))).getFileId());

        admin.setPermission(idPath, new FsPermission((short) 0640));
        admin.setOwner(idPath, "alice", null);
        admin.rename(idPath, new Path("/audited/target"));
        admin.delete(idPath, false);

        awaitAuditLine(
                "ugi=admin@KEELFS.TEST (auth:KERBEROS)",
                "cmd=setPermission\tsrc=/audited/file\tdst=null\tperm=::rw-r-----",
                "user=admin",
                "\tline=");
        awaitAuditLine("cmd=setOwner\tsrc=/audited/file\tdst=null\tperm=alice::");
        awaitAuditLine("cmd=rename\tsrc=/audited/file\tdst=/audited/target/file");
        awaitAuditLine("cmd=delete\tsrc=/audited/target/file");
    }

    /** Returns a proxy for each router, which does not fail over. */
    private static List<ClientProtocol> createServerProxies(Configuration configuration) throws IOException {
        Collection<InetSocketAddress> addresses =
                DFSUtilClient.getHaNnRpcAddresses(configuration).get("keelfs").values();
        UserGroupInformation user = UserGroupInformation.getCurrentUser();
        HAUtilClient.cloneDelegationTokenForLogicalUri(user, FileSystem.getDefaultUri(configuration), addresses);
        List<ClientProtocol> proxies = new ArrayList<>();
        for (InetSocketAddress address : addresses) {
            proxies.add(NameNodeProxiesClient.createNonHAProxyWithClientProtocol(
                    address, configuration, user, /* withRetries= */ false, null));
        }
        return proxies;
    }

    private static Round createRound(FileSystem fileSystem) {
        return path -> {
            try (OutputStream output = fileSystem.create(new Path(path + ".new"), false)) {
                output.write(path.getBytes(UTF_8));
            }
            assertThat(fileSystem.rename(new Path(path + ".new"), new Path(path)))
                    .isTrue();
            try (InputStream input = fileSystem.open(new Path(path))) {
                assertThat(input).hasContent(path);
            }
        };
    }

    /** Waits until each client has started and finished another round, and fails if one has failed. */
    private static void awaitRounds(IdentityHashMap<Future<?>, AtomicInteger> roundCounts) throws Exception {
        IdentityHashMap<Future<?>, Integer> expectedCounts = new IdentityHashMap<>();
        roundCounts.forEach((loop, count) -> expectedCounts.put(loop, count.get() + 2));
        for (Future<?> loop : roundCounts.keySet()) {
            await().atMost(TIMEOUT)
                    .until(() -> loop.isDone() || roundCounts.get(loop).get() >= expectedCounts.get(loop));
            if (loop.isDone()) {
                loop.get();
            }
        }
    }

    private static void restartServersWithProxyGroups(String groups) throws IOException {
        cluster.updateSettings(Map.of("security.proxy-groups", groups));
        cluster.restart(cluster.getNodeNames(NodeKind.METADATA_SERVER).toArray(String[]::new));
        cluster.waitUntilWritable();
    }

    private static void awaitAuditLine(String... expectedParts) {
        await().atMost(TIMEOUT).untilAsserted(() -> {
            List<String> lines = new ArrayList<>();
            for (String server : cluster.getNodeNames(NodeKind.METADATA_SERVER)) {
                java.nio.file.Path log =
                        cluster.getNode(server).getDataDirectory().resolve("audit/hdfs-audit.log");
                lines.addAll(Files.exists(log) ? Files.readAllLines(log) : List.of());
            }
            assertThat(lines)
                    .anyMatch(
                            line -> Stream.of(expectedParts).allMatch(line::contains),
                            List.of(expectedParts).toString());
        });
    }

    private static UserGroupInformation logIn(String keytabName, String principal) throws IOException {
        return UserGroupInformation.loginUserFromKeytabAndReturnUGI(
                principal + "@" + LocalKdc.REALM,
                cluster.getKdc().getKeytab(keytabName).toString());
    }

    private static UserGroupInformation holdToken(Token<?> token) {
        UserGroupInformation holder = UserGroupInformation.createRemoteUser("job");
        holder.addToken(token);
        return holder;
    }

    private static void cancelToken(Token<?> token, UserGroupInformation user) throws Exception {
        runAs(user, () -> {
            token.cancel(cluster.createClientConfiguration());
            return null;
        });
    }

    /** Like that of {@code keelfs client-conf --router-port}, but without the servers' routers. */
    private static Configuration createLocalRouterConfiguration() {
        Configuration configuration = cluster.createClientConfiguration();
        configuration.set("dfs.ha.namenodes.keelfs", "local");
        configuration.set("dfs.namenode.rpc-address.keelfs.local", "127.0.0.1:" + routerPort.getFirstPort());
        configuration.set("hadoop.rpc.protection", "privacy,authentication");
        return configuration;
    }

    private static FileSystem openAs(UserGroupInformation user) throws Exception {
        return openAs(user, cluster.createClientConfiguration());
    }

    private static FileSystem openAs(UserGroupInformation user, Configuration configuration) throws Exception {
        return runAs(user, () -> FileSystem.newInstance(configuration));
    }

    private static <T> T runAs(UserGroupInformation user, PrivilegedExceptionAction<T> action) throws Exception {
        return user.doAs(action);
    }

    private static String[] createRcloneCommand(List<NodeAddress> routers, String... arguments) {
        List<String> command = Rclone.buildCommand(routers, arguments);
        command.removeIf(argument -> argument.startsWith("--hdfs-username"));
        command.addAll(
                List.of("--hdfs-service-principal-name=keelfs/keelfs", "--hdfs-data-transfer-protection=privacy"));
        return command.toArray(String[]::new);
    }

    private static String getUrl(String path, String operation) {
        return "https://localhost:" + gateway.getPort() + "/webhdfs/v1" + path + "?op=" + operation;
    }

    private static String getTrustFile() {
        return cluster.getDirectory().resolve("tls/ca.pem").toString();
    }

    private static String callGateway(String... arguments) throws Exception {
        return requireSuccess(Stream.concat(
                        Stream.of("curl", "-sS4", "--noproxy", "*", "--cacert", getTrustFile()), Stream.of(arguments))
                .toArray(String[]::new));
    }

    private static String requireSuccess(String... command) throws Exception {
        Outcome outcome = runProgram(command);
        assertThat(outcome.exitCode())
                .as("%s: %s", command[0], outcome.output())
                .isZero();
        return outcome.output();
    }

    /** Runs a program with alice's ticket cache. */
    private static Outcome runProgram(String... command) throws Exception {
        java.nio.file.Path output = Files.createTempFile(directory, "output", "");
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile());
        builder.environment()
                .put("KRB5_CONFIG", cluster.getKdc().getConfigFile().toString());
        builder.environment().put("KRB5CCNAME", directory.resolve("tickets").toString());
        Process process = builder.start();
        try {
            assertThat(process.waitFor(TIMEOUT)).as("%s has ended", command[0]).isTrue();
        } finally {
            process.destroyForcibly();
        }
        return new Outcome(process.exitValue(), Files.readString(output));
    }
}
