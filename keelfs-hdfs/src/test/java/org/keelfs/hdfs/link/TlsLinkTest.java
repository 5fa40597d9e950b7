package org.keelfs.hdfs.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.ipc.protobuf.ProtobufRpcEngine2Protos.RequestHeaderProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.Empty;
import org.apache.hadoop.thirdparty.protobuf.StringValue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;
import org.keelfs.core.netty.NettyTransport;
import org.keelfs.core.tls.LocalCertificates;
import org.keelfs.core.tls.NodeTls;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.hdfs.rpc.RpcFrames;
import org.keelfs.hdfs.rpc.RpcProtocol;
import org.keelfs.hdfs.rpc.RpcServer;
import org.keelfs.hdfs.sasl.KerberosSettings;
import org.keelfs.metadata.api.proto.Credential;
import org.keelfs.metadata.api.proto.LinkChallenge;
import org.keelfs.metadata.api.proto.LinkHello;
import org.keelfs.metadata.api.proto.OpenSession;

/** The links of a secure cluster's two servers. */
class TlsLinkTest {
    private static final EventLoopGroup EVENT_LOOPS = NettyTransport.createGroup("link", 2);
    private static Configuration configuration;
    private static NodeAddress standby;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        LocalCertificates.writeFiles(directory);
        Path secretFile = Files.writeString(directory.resolve("secret"), "0123456789abcdef");
        configuration = Configuration.of(LocalCertificates.getSettings(directory))
                .with(Map.of(
                        "cluster.id", "test", "security.mode", "secure", "cluster.secret-file", secretFile.toString()));
        configuration = configuration
                .with(KerberosSettings.PRINCIPAL, "keelfs/test@TEST")
                .with(KerberosSettings.KEYTAB_FILE, writeKeytab(directory.resolve("keytab")));
        NodeAddress active = startServer(configuration, "active");
        standby = startServer(configuration.with(ClusterSettings.METADATA_SERVERS, active), "standby");
    }

    @AfterAll
    static void stopServers() throws InterruptedException {
        EVENT_LOOPS.shutdownGracefully(0, 1, SECONDS).sync();
    }

    @Test
    void servesALinkDirectlyAndThroughAStandby() throws Exception {
        ClusterSecret secret = ClusterSecret.load(configuration);
        assertThat(callAsAdmin(secret, LinkHello.newBuilder())).endsWith("standby has served admin");
        assertThat(callAsAdmin(secret, LinkHello.newBuilder().setRelayToServer(0)))
                .endsWith("active has served admin");
    }

    @Test
    void acceptsNoStatedUserFromACertificateWithoutTheSecret() throws Exception {
        assertThat(callAsAdmin(new ClusterSecret("another"), LinkHello.newBuilder()))
                .contains("secrets differ");
        assertThat(callAsAdmin(null, LinkHello.newBuilder())).contains("ticket").doesNotContain("has served");
        assertThat(callAsAdmin(null, LinkHello.newBuilder().setRelayToServer(0)))
                .contains("ticket")
                .doesNotContain("has served");
    }

    /** Writes MIT's format, with one AES key of zeros for keelfs/test@TEST. */
    private static Path writeKeytab(Path file) throws IOException {
        ByteArrayDataOutput entry = ByteStreams.newDataOutput();
        entry.writeShort(2);
        List.of("TEST", "keelfs", "test").forEach(entry::writeUTF);
        // The name's type, a timestamp, the key's version and its type.
        entry.write(new byte[] {0, 0, 0, 1, 0, 0, 0, 0, 1, 0, 18});
        entry.writeShort(32);
        entry.write(new byte[32]);
        byte[] bytes = entry.toByteArray();
        return Files.write(
                file,
                ByteBuffer.allocate(6 + bytes.length)
                        .putShort((short) 0x0502)
                        .putInt(bytes.length)
                        .put(bytes)
                        .array());
    }

    private static NodeAddress startServer(Configuration settings, String name) throws IOException {
        RpcProtocol protocol = new RpcProtocol("test")
                .addMethod(
                        "greet",
                        Empty.parser(),
                        (call, _) -> call.respond(() -> StringValue.of(name + " has served " + call.getUser())));
        InetSocketAddress address = new InetSocketAddress("127.0.0.1", 0);
        RouterListener listener = new RouterListener(
                EVENT_LOOPS,
                address,
                settings,
                ClusterSecret.load(settings),
                new RpcServer(address, settings, List.of(protocol), EVENT_LOOPS));
        return new NodeAddress("127.0.0.1", listener.getPort() - Port.ROUTER.getOffset());
    }

    /** Returns the standby's refusal, or the response to a call in a session that states the user admin. */
    private static String callAsAdmin(@Nullable ClusterSecret secret, LinkHello.Builder hello) throws Exception {
        hello.setSupportedVersion(FeatureVersion.NEWEST);
        CompletableFuture<String> result = new CompletableFuture<>();
        class Endpoint extends LinkEndpoint {
            private boolean sessionOpen;

            Endpoint(Channel channel) {
                super(channel, 1024);
            }

            @Override
            protected void handleFrame(LinkFrame type, long sessionId, ByteBuf payload) throws IOException {
                switch (type) {
                    case CHALLENGE -> {
                        if (secret != null) {
                            hello.setProof(computeProof(secret, LinkChallenge.parseFrom(payload.nioBuffer())));
                        }
                        sendMessage(
                                LinkFrame.HELLO, 0, hello.setClusterId("test").build());
                    }
                    case STATE -> {
                        if (!sessionOpen) {
                            sessionOpen = true;
                            sendCall();
                        }
                    }
                    case REFUSAL, DATA -> result.complete(payload.toString(UTF_8));
                    default -> {}
                }
            }

            private void sendCall() {
                sendMessage(
                        LinkFrame.OPEN,
                        1,
                        OpenSession.newBuilder()
                                .setUser("admin")
                                .setClientAddress(com.google.protobuf.ByteString.copyFrom(new byte[] {127, 0, 0, 1}))
                                .setCredential(Credential.newBuilder()
                                        .setMethod(Credential.Method.KERBEROS)
                                        .setPrincipal("admin@TEST"))
                                .build());
                ByteBuf call = RpcFrames.encodeFrame(
                        channel.alloc(),
                        RpcFrames.createRequestHeader(ByteString.copyFrom(new byte[16]), 0, 0),
                        RequestHeaderProto.newBuilder()
                                .setMethodName("greet")
                                .setDeclaringClassProtocolName("test")
                                .setClientProtocolVersion(1)
                                .build(),
                        Empty.getDefaultInstance());
                beginFrame(LinkFrame.DATA, 1, call.readableBytes()).writeBytes(call);
                call.release();
            }
        }
        LinkEndpoint.connectLink(
                EVENT_LOOPS.next(),
                standby,
                NodeTls.load(configuration),
                channel -> channel.pipeline().addLast(new Endpoint(channel)),
                result::completeExceptionally);
        return result.get(60, SECONDS);
    }
}
