package org.keelfs.metadata.namespace.token;

import java.time.Duration;
import java.time.Instant;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.CancelToken;
import org.keelfs.metadata.api.ClientRequest.IssueToken;
import org.keelfs.metadata.api.ClientRequest.RenewToken;
import org.keelfs.metadata.api.DelegationToken;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.proto.Credential;
import org.keelfs.metadata.namespace.DelegationTokenTable;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.proto.IssueTokenEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.RemoveTokensEdit;
import org.keelfs.metadata.namespace.proto.RenewTokenEdit;
import org.keelfs.metadata.retry.CallOutcome;

/** The life of a delegation token. Used on the apply thread, unless a method says otherwise. */
public final class DelegationTokenCalls {
    /** Starts the message of the error for the token with which the caller has authenticated. */
    public static final String CALLER_TOKEN_PREFIX = "The connection's credential has ended: ";

    /** At one slice a second, a full table takes a minute. */
    private static final int SWEEP_SLICE_ROWS = 16_384;

    /** Bounds the time for which a record occupies the apply thread. */
    private static final int MAX_REMOVALS_PER_SLICE = 4096;

    /** A clock that jumps ahead, and is corrected within this time, removes no token. */
    private static final Duration SWEEP_DELAY = Duration.ofMinutes(10);

    private final DelegationTokenTable table;
    private final EditWriter edits;
    private final Clock clock;
    private final long renewIntervalMillis;
    private final long maxLifetimeMillis;
    private final int maxCountPerUser;
    private int lastSweptNumber;

    /** The two latest readings of the wall clock, at least {@link #SWEEP_DELAY} apart. */
    private long olderReadingMillis;

    private long newerReadingMillis;
    private long newerReadingNanos;

    public DelegationTokenCalls(CallSupport support, Clock clock) {
        table = support.state().getDelegationTokens();
        edits = support.edits();
        this.clock = clock;
        renewIntervalMillis = support.configuration()
                .get(DelegationTokenSettings.RENEW_INTERVAL)
                .toMillis();
        maxLifetimeMillis = support.configuration()
                .get(DelegationTokenSettings.MAX_LIFETIME)
                .toMillis();
        newerReadingNanos = clock.nowNanos();
        newerReadingMillis = clock.wallTimeMillis();
        maxCountPerUser = support.configuration().get(DelegationTokenSettings.MAX_PER_USER);
    }

    /** Returns false if the caller has authenticated with a token that has ended. Thread-safe. */
    public boolean hasValidCredential(CallContext context) {
        Credential credential = context.credential();
        return credential.getMethod() != Credential.Method.TOKEN
                || (!credential.getTokenKeyRetired()
                        && table.findExpiry(credential.getTokenNumber(), credential.getTokenIssueMillis())
                                > clock.wallTimeMillis());
    }

    /** Throws if the caller has authenticated with a token that has ended. */
    public void checkCredential(CallContext context) throws ClientException {
        Credential credential = context.credential();
        if (credential.getMethod() == Credential.Method.TOKEN) {
            try {
                if (credential.getTokenKeyRetired()) {
                    throw createError(
                            context.user(),
                            credential.getTokenNumber(),
                            "has ended: its key " + credential.getTokenKeyId() + " has been retired");
                }
                requireUnexpired(context.user(), credential.getTokenNumber(), credential.getTokenIssueMillis());
            } catch (ClientException e) {
                throw new ClientException(e.getKind(), CALLER_TOKEN_PREFIX + e.getMessage());
            }
        }
    }

    public DelegationToken issueToken(Call call, IssueToken request) throws ClientException {
        requireKerberos(call, "issued");
        int ownerSlot = table.getOwnerSlot(call.getUser().name());
        if (table.getTokenCount(ownerSlot) >= maxCountPerUser) {
            throw new ClientException(
                    ErrorKind.IO,
                    "User " + call.getUser().name() + " has " + maxCountPerUser + " delegation tokens, the limit of "
                            + DelegationTokenSettings.MAX_PER_USER.name() + "; cancel some");
        }
        if (table.getTokenCount() >= table.getCapacity()) {
            throw new ClientException(
                    ErrorKind.IO, "The cluster has " + table.getCapacity() + " delegation tokens, which is its limit");
        }
        IssueTokenEdit.Builder edit = IssueTokenEdit.newBuilder()
                .setOwnerSlot(ownerSlot)
                .setExpiryMillis(clock.wallTimeMillis() + Math.min(renewIntervalMillis, maxLifetimeMillis));
        return describeToken(
                call,
                request,
                edits.appendCallEdit(call, NamespaceEdit.newBuilder().setIssueToken(edit)));
    }

    /** Returns the token that the edit with {@code outcome} has issued. */
    public DelegationToken describeToken(Call call, IssueToken request, CallOutcome outcome) {
        return new DelegationToken(
                call.getUser().name(),
                request.renewer(),
                call.getContext().credential().getProxyUser(),
                outcome.value(),
                outcome.value() + maxLifetimeMillis,
                (int) outcome.id());
    }

    /** Returns the new expiry. */
    public Long renewToken(Call call, RenewToken request) throws ClientException {
        requireKerberos(call, "renewed");
        DelegationToken token = request.token();
        if (!call.getUser().name().equals(token.renewer())) {
            throw new ClientException(
                    ErrorKind.ACCESS_DENIED,
                    call.getUser().name() + " may not renew a delegation token "
                            + (token.renewer().isEmpty()
                                    ? "without a renewer"
                                    : "whose renewer is " + token.renewer()));
        }
        requireUnexpired(token.owner(), token.number(), token.issueMillis());
        RenewTokenEdit.Builder edit = RenewTokenEdit.newBuilder()
                .setNumber(token.number())
                .setExpiryMillis(Math.min(token.maxMillis(), clock.wallTimeMillis() + renewIntervalMillis));
        return edits.appendCallEdit(call, NamespaceEdit.newBuilder().setRenewToken(edit))
                .value();
    }

    public Done cancelToken(Call call, CancelToken request) throws ClientException {
        DelegationToken token = request.token();
        String user = call.getUser().name();
        if (!user.equals(token.owner())
                && !user.equals(token.renewer())
                && !call.getUser().superuser()) {
            throw new ClientException(
                    ErrorKind.ACCESS_DENIED,
                    user + " may not cancel a delegation token of " + token.owner()
                            + ": only its owner, its renewer and superusers may");
        }
        findExpiry(token.owner(), token.number(), token.issueMillis());
        edits.appendCallEdit(
                call,
                NamespaceEdit.newBuilder()
                        .setRemoveTokens(RemoveTokensEdit.newBuilder().addNumbers(token.number())));
        return Done.INSTANCE;
    }

    /** Removes the long-expired tokens in the next rows, after which no server's clock revives them. Call it outside safe mode. */
    public void sweepSlice() {
        if (clock.nowNanos() - newerReadingNanos >= SWEEP_DELAY.toNanos()) {
            olderReadingMillis = newerReadingMillis;
            newerReadingMillis = clock.wallTimeMillis();
            newerReadingNanos = clock.nowNanos();
        }
        long cutoffMillis = Math.min(olderReadingMillis, clock.wallTimeMillis());
        int lastNumber = Math.min(table.getHighestNumber(), lastSweptNumber + SWEEP_SLICE_ROWS);
        RemoveTokensEdit.Builder edit = RemoveTokensEdit.newBuilder();
        while (lastSweptNumber < lastNumber && edit.getNumbersCount() < MAX_REMOVALS_PER_SLICE) {
            long expiryMillis = table.getExpiry(++lastSweptNumber);
            if (expiryMillis != DelegationTokenTable.ABSENT && expiryMillis <= cutoffMillis) {
                edit.addNumbers(lastSweptNumber);
            }
        }
        if (lastSweptNumber >= table.getHighestNumber()) {
            lastSweptNumber = 0;
        }
        if (edit.getNumbersCount() > 0) {
            edits.appendServerEdit(NamespaceEdit.newBuilder().setRemoveTokens(edit));
        }
    }

    /** A token that could obtain or renew tokens would never end. */
    private static void requireKerberos(Call call, String action) throws ClientException {
        if (call.getContext().credential().getMethod() != Credential.Method.KERBEROS) {
            throw new ClientException(
                    ErrorKind.ACCESS_DENIED,
                    "A delegation token can be " + action + " only with Kerberos authentication");
        }
    }

    private void requireUnexpired(String owner, int number, long issueMillis) throws ClientException {
        long expiryMillis = findExpiry(owner, number, issueMillis);
        if (expiryMillis <= clock.wallTimeMillis()) {
            throw createError(owner, number, "has expired at " + Instant.ofEpochMilli(expiryMillis));
        }
    }

    private long findExpiry(String owner, int number, long issueMillis) throws ClientException {
        long expiryMillis = table.findExpiry(number, issueMillis);
        if (expiryMillis == DelegationTokenTable.ABSENT) {
            boolean tooYoungToExpire =
                    clock.wallTimeMillis() - issueMillis < Math.min(renewIntervalMillis, maxLifetimeMillis);
            throw createError(
                    owner, number, tooYoungToExpire ? "has been cancelled" : "has expired, or has been cancelled");
        }
        return expiryMillis;
    }

    private static ClientException createError(String owner, int number, String cause) {
        return new ClientException(
                ErrorKind.INVALID_TOKEN, "Delegation token " + number + " of " + owner + " " + cause);
    }
}
