package org.keelfs.hdfs.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.hdfs.member.FirstMemberSelector;
import org.keelfs.hdfs.warmup.ProbeResponder;
import org.keelfs.metadata.api.BlockTokenSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.NodeLocation;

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

    @Test
    void warmUpProbesOnlyItsResponder() throws IOException {
        listeners.getFirst().close();
        ProbeResponder responder = closeLater(new ProbeResponder());

        assertThat(addBlock(RUST_CLIENT_NAME, responder.getAddress())).containsExactly("0", "1", "2");
    }

    private List<String> addBlock(String clientName) {
        return addBlock(clientName, null);
    }

    /** Returns the names in the reply, for a block that is placed on the nodes 0, 1 and 2. */
    private List<String> addBlock(String clientName, @Nullable NodeAddress probeAddress) {
        LocatedBlock placed =
                new LocatedBlock(new BlockVersion(BLOCK_ID, 1, 0), 0, getLocations(), BlockTokenSource.NONE);
        return submitRequest(
                        placement -> new FirstMemberSelector(placement, Duration.ofSeconds(3), probeAddress),
                        new ClientRequest.AddBlock("/file", 1, clientName, null, List.of()),
                        placed)
                .nodes()
                .stream()
                .map(NodeLocation::name)
                .toList();
    }
}
