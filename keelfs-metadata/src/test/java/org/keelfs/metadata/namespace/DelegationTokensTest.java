package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.CancelToken;
import org.keelfs.metadata.api.ClientRequest.CheckCredential;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.IssueToken;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.ClientRequest.RenewToken;
import org.keelfs.metadata.api.DelegationToken;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.proto.Credential;

class DelegationTokensTest extends NamespaceFixture {
    private static final Duration SWEEP_TIME = Duration.ofMinutes(21);
    private static final GetFileInfo STAT = new GetFileInfo("/", false, false);

    @Test
    void keepsIssueRenewalAndCancellationThroughFailoversAndCheckpoints() {
        DelegationToken renewed = issueToken("alice");
        DelegationToken cancelled = issueToken("alice");
        DelegationToken neglected = issueToken("alice");
        simulation.runFor(TOKEN_RENEW_INTERVAL.dividedBy(2));
        call(useKerberos("yarn"), new RenewToken(renewed));
        call(useKerberos("alice"), new CancelToken(cancelled));

        failOver();
        assertError(useToken(cancelled), STAT, ErrorKind.INVALID_TOKEN, "has been cancelled");
        assertThat(call(useToken(neglected), STAT)).isPresent();

        failOver(image.copyThroughCheckpoint());
        simulation.runFor(TOKEN_RENEW_INTERVAL.dividedBy(2).plusSeconds(2));
        assertThat(call(useToken(renewed), STAT)).isPresent();
        assertError(useToken(neglected), new CheckCredential(), ErrorKind.INVALID_TOKEN, "has expired");
        assertError(useKerberos("yarn"), new RenewToken(neglected), ErrorKind.INVALID_TOKEN, "has expired");
        simulation.runFor(SWEEP_TIME);
        assertThat(StateImage.replay(records).namespace().getDelegationTokens().getTokenCount())
                .isZero();
    }

    @Test
    void keepsTokensThroughAClockJumpThatIsCorrected() {
        DelegationToken token = issueToken("alice");
        simulation.getNode("metadata-0").jumpWallClock(Duration.ofDays(30));
        simulation.runFor(Duration.ofSeconds(5));
        assertError(useToken(token), STAT, ErrorKind.INVALID_TOKEN, "has expired");

        simulation.getNode("metadata-0").jumpWallClock(Duration.ofDays(-30));

        assertThat(call(useToken(token), STAT)).isPresent();
    }

    @Test
    void endsAtTheMaximumTimeDespiteRenewals() {
        DelegationToken token = issueToken("alice");
        long expiryMillis = 0;
        while (expiryMillis < token.maxMillis()) {
            simulation.runFor(TOKEN_RENEW_INTERVAL.minusSeconds(1));
            expiryMillis = call(useKerberos("yarn"), new RenewToken(token));
        }

        assertThat(expiryMillis).isEqualTo(token.issueMillis() + TOKEN_MAX_LIFETIME.toMillis());
        simulation.runFor(TOKEN_RENEW_INTERVAL);
        assertError(useToken(token), STAT, ErrorKind.INVALID_TOKEN, "has expired");
    }

    @Test
    void doesNotReviveACancelledTokenWhoseNumberIsReusedAtOnce() {
        DelegationToken first = issueToken("alice");
        call(useKerberos("alice"), new CancelToken(first));
        DelegationToken second = issueToken("alice");

        assertThat(second.number()).isEqualTo(first.number());
        assertThat(service.tryQuery(useToken(second), STAT)).isNotNull();
        assertThat(service.tryQuery(useToken(first), STAT)).isNull();
        assertError(useToken(first), new Mkdirs("/a", 0755, true), ErrorKind.INVALID_TOKEN, "cancelled");
        assertError(useKerberos("alice"), new CancelToken(first), ErrorKind.INVALID_TOKEN, "cancelled");
        assertThat(call(useToken(second), STAT)).isPresent();
    }

    @Test
    void repeatsTheFirstResultOfEachCallAfterAFailover() {
        CallContext issue = useKerberos("alice");
        DelegationToken token = call(issue, new IssueToken("yarn"));
        CallContext renewal = useKerberos("yarn");
        long expiryMillis = call(renewal, new RenewToken(token));
        CallContext cancellation = useToken(token);
        call(cancellation, new CancelToken(token));
        int recordCount = records.size();
        failOver();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(call(createRetry(issue), new IssueToken("yarn"))).isEqualTo(token);
        assertThat(call(createRetry(renewal), new RenewToken(token))).isEqualTo(expiryMillis);
        call(createRetry(cancellation), new CancelToken(token));
        assertThat(records).hasSize(recordCount);
    }

    @Test
    void runsTheRetryOfARefusedChangeWithANewerToken() {
        DelegationToken oldToken = issueToken(SUPERUSER);
        DelegationToken newToken = issueToken(SUPERUSER);
        call(useKerberos(SUPERUSER), new CancelToken(oldToken));
        CallContext attempt = useToken(oldToken);
        Mkdirs request = new Mkdirs("/a", 0755, true);
        assertError(attempt, request, ErrorKind.INVALID_TOKEN, "cancelled");

        call(createRetry(attempt).withCredential(useToken(newToken).credential()), request);

        assertThat(exists("/a")).isTrue();
    }

    @Test
    void limitsWhoIssuesRenewsAndCancels() {
        DelegationToken token = issueToken("alice");

        assertError(useToken(token), new IssueToken("alice"), ErrorKind.ACCESS_DENIED, "only with Kerberos");
        assertError(useToken(issueToken("yarn")), new RenewToken(token), ErrorKind.ACCESS_DENIED, "only with Kerberos");
        assertError(useKerberos("alice"), new RenewToken(token), ErrorKind.ACCESS_DENIED, "renewer is yarn");
        assertError(useKerberos("bob"), new CancelToken(token), ErrorKind.ACCESS_DENIED, "may not cancel");
        for (String canceller : List.of("alice", "yarn", SUPERUSER)) {
            call(useKerberos(canceller), new CancelToken(issueToken("alice")));
        }
    }

    @Test
    void limitsTheTokensOfOneOwnerUntilSomeExpire() {
        for (int index = 0; index < MAX_TOKENS_PER_USER; index++) {
            issueToken("alice");
        }

        assertError(useKerberos("alice"), new IssueToken(""), ErrorKind.IO, "delegation-token.max-per-user");
        issueToken("bob");
        simulation.runFor(SWEEP_TIME);
        issueToken("alice");
    }

    @Test
    void undoesEveryKindOfTokenRecord() {
        DelegationToken token = issueToken("alice");
        var expectedContents = image.getTrimmedContents();
        int keptRecordCount = records.size();
        recordsUndo = true;
        simulation.runFor(Duration.ofSeconds(1));
        issueToken("bob");
        call(useKerberos("yarn"), new RenewToken(token));
        call(useKerberos("alice"), new CancelToken(token));

        assertThat(image.blocks().getUndoLog().tryUndoRecords(keptRecordCount, records.size()))
                .isTrue();

        assertThat(image.getTrimmedContents()).isEqualTo(expectedContents);
    }

    private DelegationToken issueToken(String owner) {
        return call(useKerberos(owner), new IssueToken("yarn"));
    }

    private CallContext useKerberos(String name) {
        return createContext(name, Credential.newBuilder().setMethod(Credential.Method.KERBEROS));
    }

    private CallContext useToken(DelegationToken token) {
        return createContext(
                token.owner(),
                Credential.newBuilder()
                        .setMethod(Credential.Method.TOKEN)
                        .setTokenNumber(token.number())
                        .setTokenIssueMillis(token.issueMillis()));
    }

    private CallContext createContext(String name, Credential.Builder credential) {
        user = name;
        return createContext().withCredential(credential.build());
    }

    private void assertError(
            CallContext context, ClientRequest<?> request, ErrorKind expectedKind, String expectedText) {
        assertThat(simulation.awaitResult(submit(context, request)))
                .isInstanceOfSatisfying(ClientException.class, error -> {
                    assertThat(error).hasMessageContaining(expectedText);
                    assertThat(error.getKind()).isEqualTo(expectedKind);
                });
    }
}
