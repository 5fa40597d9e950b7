package org.keelfs.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.netty.NettyTransport;
import org.keelfs.core.netty.ProcessRuntime;
import org.keelfs.hdfs.namenode.NameNodeProtocols;
import org.keelfs.hdfs.rpc.RpcProtocol;
import org.keelfs.metadata.admin.AdminService;
import org.keelfs.metadata.admin.ClusterAdminService;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.Reply;

class ClientPathWarmUpTest {
    private final ProcessRuntime runtime = new ProcessRuntime("test", new ClusterSecret("0123456789abcdef"));
    private final EventLoopGroup eventLoops = NettyTransport.createGroup("rpc", 2);
    private final Set<String> requestNames = ConcurrentHashMap.newKeySet();
    private final ClientPathWarmUp warmUp = new ClientPathWarmUp(runtime, eventLoops, this::createProtocols);

    @AfterEach
    void stopThreads() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        runtime.close();
    }

    @Test
    void everyCommonCallSucceeds() throws IOException {
        warmUp.runRounds(400, () -> false);

        assertThat(requestNames)
                .contains("GetBlockLocations", "GetFileInfo", "GetListing", "RenewLease")
                .contains("Create", "AddBlock", "Complete", "Rename2", "Delete", "Mkdirs", "SetPermission");
    }

    @Test
    void cancelledWarmUpRunsNoRound() throws IOException {
        warmUp.runRounds(400, () -> true);

        assertThat(requestNames).doesNotContain("Create");
    }

    private List<RpcProtocol> createProtocols(ClientService service) {
        ClientService recorder = new ClientService() {
            @Override
            public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
                requestNames.add(request.getClass().getSimpleName());
                service.submit(context, request, reply);
            }
        };
        AdminService admin = new ClusterAdminService(runtime, List.of(), Duration.ZERO, Duration.ZERO);
        return NameNodeProtocols.createProtocols(
                Configuration.of(Map.of(ClusterSettings.CLUSTER_ID.name(), "test")),
                recorder,
                admin,
                admin,
                _ -> false);
    }
}
