package org.keelfs.hdfs.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.BlockTokenSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.api.Reply;

final class FirstMemberSelectorTest extends DataTransferTestBase {
    private static final String RUST_CLIENT_NAME = "hdfs_native_client-1";

    @Test
    void keepsOrderIfFirstMemberAnswers() {
        assertThat(addBlock(RUST_CLIENT_NAME)).containsExactly("0", "1", "2");
    }

    @Test
    void skipsSilentAndRefusingMembers() throws IOException {
        addresses.set(0, (InetSocketAddress)
                closeLater(new ServerSocket(0, 50, LOOPBACK)).getLocalSocketAddress());
        listeners.get(1).close();

        assertThat(addBlock(RUST_CLIENT_NAME)).containsExactly("2", "0", "1");
    }

    @Test
    void keepsOrderIfNoMemberAnswers() throws IOException {
        sharedServer.close();

        assertThat(addBlock(RUST_CLIENT_NAME)).containsExactly("0", "1", "2");
    }

    @Test
    void keepsOrderForOtherClients() throws IOException {
        listeners.getFirst().close();

        assertThat(addBlock("DFSClient_1")).containsExactly("0", "1", "2");
    }

    /** Returns the names in the reply, for a block that is placed on the nodes 0, 1 and 2. */
    private List<String> addBlock(String clientName) {
        List<NodeLocation> members = IntStream.range(0, 3)
                .mapToObj(index -> new NodeLocation(
                        Integer.toString(index),
                        LOOPBACK.getHostAddress(),
                        addresses.get(index).getPort(),
                        1,
                        "/rack"))
                .toList();
        ClientService placement = new ClientService() {
            @Override
            @SuppressWarnings("unchecked")
            public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
                reply.succeed(
                        (R) new LocatedBlock(new BlockVersion(BLOCK_ID, 1, 0), 0, members, BlockTokenSource.NONE));
            }
        };
        CompletableFuture<LocatedBlock> result = new CompletableFuture<>();
        new FirstMemberSelector(placement, Duration.ofSeconds(3))
                .submit(
                        new CallContext("user", 0, 0, 0, 0, ""),
                        new ClientRequest.AddBlock("/file", 1, clientName, null, List.of()),
                        new Reply<>() {
                            @Override
                            public void succeed(LocatedBlock block) {
                                result.complete(block);
                            }

                            @Override
                            public void fail(ClientException error) {
                                result.completeExceptionally(error);
                            }
                        });
        return result.join().nodes().stream().map(NodeLocation::name).toList();
    }
}
