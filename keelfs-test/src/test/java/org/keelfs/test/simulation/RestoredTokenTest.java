package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.admin.CallbackReply;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.DelegationToken;
import org.keelfs.metadata.api.proto.Credential;

/** A backup does not know which of its delegation tokens were cancelled later. */
class RestoredTokenTest extends RestoreFixture {
    private int callCount;

    @Test
    void restoreRevivesNoCancelledToken() {
        DelegationToken token = callWithKerberos(new ClientRequest.IssueToken(SimulatedCluster.SUPERUSER));
        SimulatedBackup backup = createBackup();
        callWithKerberos(new ClientRequest.CancelToken(token));

        restoreBackup(backup);
        awaitSafeModeEnd();

        assertThatThrownBy(() -> callWithKerberos(new ClientRequest.RenewToken(token)))
                .hasMessageContaining("has been cancelled");
        callWithKerberos(new ClientRequest.RenewToken(
                callWithKerberos(new ClientRequest.IssueToken(SimulatedCluster.SUPERUSER))));
    }

    private <R> R callWithKerberos(ClientRequest<R> request) {
        CompletableFuture<R> result = new CompletableFuture<>();
        CallContext context = new CallContext(SimulatedCluster.SUPERUSER, 2, 2, ++callCount, 0, "client")
                .withCredential(Credential.newBuilder()
                        .setMethod(Credential.Method.KERBEROS)
                        .build());
        cluster.nodes
                .findServer(cluster.awaitActiveServer())
                .getClientService()
                .submit(context, request, new CallbackReply<>(result::complete, result::completeExceptionally));
        return cluster.simulation.awaitResult(result);
    }
}
