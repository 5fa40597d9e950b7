package org.keelfs.hdfs.namenode;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SafeModeActionProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetSafeModeRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlocksProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.netty.NettyTransport;
import org.keelfs.hdfs.rpc.RawRpcClient;
import org.keelfs.hdfs.rpc.RpcServer;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.AdminService;
import org.keelfs.metadata.admin.Operator;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.CallOrigin;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.namespace.NamespaceSettings;

@Timeout(120)
class NameNodeProtocolsTest {
    private final EventLoopGroup eventLoops = NettyTransport.createGroup("namenode-test", 1);
    private final List<Object> submitted = new CopyOnWriteArrayList<>();
    private volatile Object outcome;
    private RpcServer server;
    private RawRpcClient client;

    @BeforeEach
    void startServer() throws IOException {
        ClientService clientService = new ClientService() {
            @Override
            @SuppressWarnings("unchecked")
            public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
                submitted.addAll(List.of(context, request));
                if (outcome instanceof ClientException error) {
                    reply.fail(error);
                } else {
                    reply.succeed((R) outcome);
                }
            }
        };
        AdminService adminService = new AdminService() {
            @Override
            public <Q extends Message, R extends Message> void submit(
                    Operator operator, AdminOperation<Q, R> operation, Q request, Reply<R> reply) {
                submitted.add(request);
            }
        };
        Configuration configuration = Configuration.of(Map.of("cluster.id", "test"));
        server = new RpcServer(
                eventLoops,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                configuration,
                NameNodeProtocols.createProtocols(
                        configuration.with(NamespaceSettings.SUPERUSER, "root"),
                        clientService,
                        adminService,
                        adminService));
        client = new RawRpcClient(server.getAddress()).sendHandshake("ana");
    }

    @AfterEach
    void stopServer() throws Exception {
        client.close();
        server.close();
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }

    @Test
    void passesCallIdentityAndArguments() throws IOException {
        outcome = true;

        RawRpcClient.Response response = call(
                "delete",
                DeleteRequestProto.newBuilder()
                        .setSrc("/ä b")
                        .setRecursive(true)
                        .build());

        assertThat(DeleteResponseProto.parseDelimitedFrom(response.body()).getResult())
                .isTrue();
        assertThat(submitted)
                .containsExactly(
                        new CallContext("ana", 0x3031323334353637L, 0x3839616263646566L, 5, 2, "127.0.0.1")
                                .withOrigin(getOrigin(0)),
                        new ClientRequest.Delete("/ä b", true));
    }

    @Test
    void passesTheSameHashOnlyForTheSameRequest() throws IOException {
        outcome = true;

        for (String path : List.of("/a", "/a", "/b")) {
            call(
                    "delete",
                    DeleteRequestProto.newBuilder()
                            .setSrc(path)
                            .setRecursive(true)
                            .build());
        }

        assertThat(getOrigin(0).requestHash())
                .isEqualTo(getOrigin(1).requestHash())
                .isNotEqualTo(getOrigin(2).requestHash());
    }

    @Test
    void encodesLocationsWithTokenAndFollowsNodeThatMoved() throws IOException {
        for (int port : List.of(9000, 9100)) {
            NodeLocation node = new NodeLocation("storage-0", "127.0.0.1", port, port + 3, "rack-0");
            LocatedBlock block = new LocatedBlock(
                    new BlockVersion(11, 3, 700), 0, List.of(node), _ -> ByteString.copyFromUtf8("token"));
            outcome = new LocatedBlocks(1, 700, false, List.of(block), block, true);

            RawRpcClient.Response response = call(
                    "getBlockLocations",
                    GetBlockLocationsRequestProto.newBuilder()
                            .setSrc("/f")
                            .setOffset(0)
                            .setLength(1)
                            .build());

            LocatedBlocksProto locations = GetBlockLocationsResponseProto.parseDelimitedFrom(response.body())
                    .getLocations();
            assertThat(locations.getLastBlock()).isEqualTo(locations.getBlocks(0));
            assertThat(locations.getLastBlock().getB().getGenerationStamp()).isEqualTo(3);
            assertThat(locations.getLastBlock().getBlockToken().getIdentifier().toStringUtf8())
                    .isEqualTo("token");
            assertThat(locations.getLastBlock().getLocs(0).getId().getXferPort())
                    .isEqualTo(port);
            assertThat(locations.getLastBlock().getLocs(0).getLocation()).isEqualTo("/rack-0");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "RETRIABLE, org.apache.hadoop.ipc.RetriableException",
        "STANDBY, org.apache.hadoop.ipc.StandbyException",
        "FILE_NOT_FOUND, java.io.FileNotFoundException"
    })
    void reportsExceptionClassThatClientsActOn(ErrorKind kind, String expectedClassName) throws IOException {
        outcome = new ClientException(kind, "refused");

        RpcResponseHeaderProto header = call(
                        "getFileInfo",
                        GetFileInfoRequestProto.newBuilder().setSrc("/f").build())
                .header();

        assertThat(header.getExceptionClassName()).isEqualTo(expectedClassName);
        assertThat(header.getErrorMsg()).isEqualTo("refused");
    }

    @Test
    void refusesSafeModeChangeByOrdinaryUser() throws IOException {
        RpcResponseHeaderProto header = call(
                        "setSafeMode",
                        SetSafeModeRequestProto.newBuilder()
                                .setAction(SafeModeActionProto.SAFEMODE_LEAVE)
                                .build())
                .header();

        assertThat(header.getExceptionClassName()).endsWith("AccessControlException");
        assertThat(submitted).isEmpty();
    }

    private RawRpcClient.Response call(String method, MessageLite request) throws IOException {
        client.sendBytes(RawRpcClient.encodeCall(5, "org.apache.hadoop.hdfs.protocol.ClientProtocol", method, request));
        return client.readResponse();
    }

    private CallOrigin getOrigin(int callIndex) {
        return ((CallContext) submitted.get(2 * callIndex)).origin();
    }
}
