package org.keelfs.hdfs.namenode;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.ForwardingReply;
import org.keelfs.metadata.api.GroupLookupRequiredException;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.access.UserDirectory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks up each group that would deny a call, because an outage may have hidden it from the user's groups, and then submits the
 * call again. Thread-safe.
 */
final class MembershipVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipVerifier.class);

    private final VerifyingGroupSource source;
    private final UserDirectory users;
    private final Executor lookupThreads;
    private final Executor failureExpiryExecutor;
    private final LoadingCache<String, Memberships> membershipsByUser;

    MembershipVerifier(VerifyingGroupSource source, UserDirectory users, Executor lookupThreads, Duration maxAge) {
        this.source = source;
        this.users = users;
        this.lookupThreads = lookupThreads;
        failureExpiryExecutor = CompletableFuture.delayedExecutor(
                maxAge.dividedBy(GroupResolver.MAX_FAILURES_PER_INTERVAL).toMillis(),
                TimeUnit.MILLISECONDS,
                lookupThreads);
        membershipsByUser =
                CacheBuilder.newBuilder().expireAfterWrite(maxAge).build(CacheLoader.from(Memberships::new));
    }

    ClientService wrapService(ClientService service) {
        return new ClientService() {
            @Override
            public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
                membershipsByUser.getUnchecked(context.user()).submitCall(service, context, request, reply);
            }
        };
    }

    void invalidateMemberships() {
        membershipsByUser.invalidateAll();
    }

    /** The lookups for one user. A call keeps them after they have expired, so that it needs each only once. */
    private final class Memberships {
        private final String user;
        private final Map<String, CompletableFuture<Void>> lookupsByGroup = new ConcurrentHashMap<>();

        /** Replaced and never modified, because the checks of one evaluation must agree with each other. */
        private volatile Set<String> results = Set.of(User.INCOMPLETE_GROUPS_MARKER);

        Memberships(String user) {
            this.user = user;
        }

        <R> void submitCall(ClientService service, CallContext context, ClientRequest<R> request, Reply<R> reply) {
            service.submit(
                    context.withGroups(Sets.union(context.groups(), results)), request, new ForwardingReply<>(reply) {
                        @Override
                        public void succeed(R result) {
                            delegate.succeed(result);
                        }

                        @Override
                        public Runnable prepare(R result) {
                            return delegate.prepare(result);
                        }

                        @Override
                        public void fail(ClientException error) {
                            if (error instanceof GroupLookupRequiredException required) {
                                var _ = startLookup(required.getGroup()).whenComplete((_, failure) -> {
                                    if (failure == null) {
                                        runWhenWritable(() -> submitCall(service, context, request, reply));
                                    } else {
                                        ClientException lookupError = new ClientException(
                                                ErrorKind.RETRIABLE,
                                                "Cannot look up group " + required.getGroup() + " for user " + user
                                                        + ": " + failure.getCause());
                                        delegate.fail(GroupResolver.markUnknownOutcome(context, request, lookupError));
                                    }
                                });
                            } else {
                                delegate.fail(error);
                            }
                        }
                    });
        }

        private CompletableFuture<Void> startLookup(String group) {
            return lookupsByGroup.computeIfAbsent(
                    group, _ -> CompletableFuture.runAsync(() -> addResult(readMembership(group)), lookupThreads));
        }

        private String readMembership(String group) {
            try {
                return users.isConfiguredGroup(group)
                        ? User.EXCLUDED_GROUP_PREFIX + group
                        : source.readMembership(user, group);
            } catch (IOException | InterruptedException e) {
                LOG.warn("A group lookup failed, so its calls get a retryable error: {}", e.toString());
                failureExpiryExecutor.execute(() -> lookupsByGroup.keySet().remove(group));
                throw new CompletionException(e);
            }
        }

        private synchronized void addResult(String result) {
            results = Sets.union(results, Set.of(result)).immutableCopy();
        }
    }
}
