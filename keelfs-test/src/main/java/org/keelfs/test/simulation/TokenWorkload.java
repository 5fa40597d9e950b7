package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.Violations.check;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.CancelToken;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.IssueToken;
import org.keelfs.metadata.api.ClientRequest.RenewToken;
import org.keelfs.metadata.api.DelegationToken;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.proto.Credential;

/**
 * The delegation tokens of one client. Whatever fails, the servers have a token from its issue to its cancellation, and never afterwards. The
 * comparison of server states (I3) covers the table after restarts, failovers and undos.
 */
final class TokenWorkload {
    private static final Credential KERBEROS =
            Credential.newBuilder().setMethod(Credential.Method.KERBEROS).build();

    private final RandomGenerator random;
    private final List<DelegationToken> validTokens = new ArrayList<>();
    private final List<DelegationToken> cancelledTokens = new ArrayList<>();

    TokenWorkload(RandomGenerator random) {
        this.random = random;
    }

    CompletableFuture<?> runOperation(ClusterClient client) {
        if (validTokens.isEmpty() || random.nextInt(4) == 0) {
            return callAs(client, KERBEROS, new IssueToken(SimulatedCluster.SUPERUSER))
                    .thenAccept(validTokens::add);
        }
        DelegationToken token = validTokens.get(random.nextInt(validTokens.size()));
        return switch (random.nextInt(4)) {
            case 0 -> callAs(client, KERBEROS, new RenewToken(token));
            case 1 -> {
                // After an error the outcome is unknown, and the token is in neither list.
                validTokens.remove(token);
                yield callAs(client, KERBEROS, new CancelToken(token)).thenAccept(_ -> cancelledTokens.add(token));
            }
            case 2 -> checkToken(client, token, true);
            default ->
                cancelledTokens.isEmpty()
                        ? checkToken(client, token, true)
                        : checkToken(client, cancelledTokens.get(random.nextInt(cancelledTokens.size())), false);
        };
    }

    private static CompletableFuture<?> checkToken(ClusterClient client, DelegationToken token, boolean expectedValid) {
        Credential credential = Credential.newBuilder()
                .setMethod(Credential.Method.TOKEN)
                .setTokenNumber(token.number())
                .setTokenIssueMillis(token.issueMillis())
                .build();
        return Futures.catchRefusal(
                        callAs(client, credential, new GetFileInfo("/", false, false))
                                .thenApply(_ -> true),
                        refusal -> refusal.getKind() == ErrorKind.INVALID_TOKEN
                                // A server whose clock has jumped ahead refuses a token that it still has.
                                ? CompletableFuture.completedFuture(
                                        String.valueOf(refusal.getMessage()).contains("has expired at"))
                                : CompletableFuture.failedFuture(refusal))
                .thenAccept(valid ->
                        check(valid == expectedValid, "I1: %s is %s", token, valid ? "cancelled, but known" : "lost"));
    }

    private static <R> CompletableFuture<R> callAs(
            ClusterClient client, Credential credential, ClientRequest<R> request) {
        client.setCredential(credential);
        return client.call(request).whenComplete((_, _) -> client.setCredential(Credential.getDefaultInstance()));
    }
}
