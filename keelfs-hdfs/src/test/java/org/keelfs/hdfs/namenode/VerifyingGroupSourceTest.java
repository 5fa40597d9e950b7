package org.keelfs.hdfs.namenode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelfs.core.config.Configuration;
import org.keelfs.metadata.admin.CallbackReply;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.GroupLookupRequiredException;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.namespace.access.UserDirectory;

class VerifyingGroupSourceTest {
    private boolean reachable = true;
    private boolean member = true;
    private final VerifyingGroupSource source = new VerifyingGroupSource(
            _ -> reachable && member ? Set.of("local", "remote") : Set.of("local"), _ -> reachable);

    @Test
    void keepsAHiddenGroupUnconfirmedUntilTheOutageEnds() throws Exception {
        assertThat(source.readGroups("alice")).containsOnly("local", "remote");
        reachable = false;
        assertThat(source.readGroups("alice")).containsOnly("local", "unconfirmed:remote");
        source.invalidateCache();
        assertThat(source.readGroups("alice")).containsOnly("local", "unconfirmed:remote");
        reachable = true;
        assertThat(source.readGroups("alice")).containsOnly("local", "remote");
        member = false;
        assertThat(source.readGroups("alice")).containsOnly("local");
    }

    @Test
    @ExpectedToFail(
            value =
                    "A group stops denying access if an outage hides the membership while the name service has cached the group",
            withExceptions = AssertionError.class)
    void keepsAHiddenMembershipWhileTheNameServiceHasCachedItsGroup() throws Exception {
        VerifyingGroupSource cachingSource =
                new VerifyingGroupSource(_ -> reachable ? Set.of("local", "remote") : Set.of("local"), _ -> true);
        cachingSource.readGroups("alice");
        reachable = false;

        assertThat(cachingSource.readGroups("alice")).contains("unconfirmed:remote");
    }

    @Test
    void looksUpAGroupWithItsNameAsText() throws Exception {
        assertThat(GroupSource.isSystemGroup("root")).isTrue();
        assertThat(GroupSource.isSystemGroup("--help")).isFalse();
    }

    @Test
    void failedLookupGivesARetryableErrorAndIsRepeated() {
        reachable = false;
        VerifyingGroupSource failingSource = new VerifyingGroupSource(
                _ -> {
                    if (!reachable) {
                        throw new IOException("id failed");
                    }
                    return Set.of();
                },
                _ -> true);
        List<Set<String>> verifiedGroups = new ArrayList<>();
        List<ClientException> errors = new ArrayList<>();
        ClientService service = new MembershipVerifier(
                        failingSource,
                        new UserDirectory(Configuration.of(Map.of())),
                        Runnable::run,
                        Duration.ofSeconds(12))
                .wrapService(new ClientService() {
                    @Override
                    public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
                        if (context.groups().size() == 1) {
                            reply.fail(new GroupLookupRequiredException("remote"));
                        } else {
                            verifiedGroups.add(context.groups());
                        }
                    }
                });
        Runnable call = () -> service.submit(
                new CallContext("bob", 1, 2, 0, 0, "host"),
                new ClientRequest.CheckAccess("/runs", 4),
                new CallbackReply<>(_ -> {}, errors::add));

        call.run();

        assertThat(errors).extracting(ClientException::getKind).containsExactly(ErrorKind.RETRIABLE);
        reachable = true;
        await().untilAsserted(() -> {
            call.run();
            assertThat(verifiedGroups).containsExactly(Set.of("incomplete:", "excluded:remote"));
        });
    }

    @ParameterizedTest
    @CsvSource({
        "false, true, remote, unconfirmed:remote",
        "true, true, remote, remote",
        "true, false, remote, excluded:remote",
        "false, true, supergroup, excluded:supergroup",
        "false, true, lab, excluded:lab"
    })
    void verifiesADenyingGroupAtTheFirstLookup(
            boolean isReachable, boolean isMember, String group, String expectedGroup) {
        reachable = isReachable;
        member = isMember;
        UserDirectory users = new UserDirectory(Configuration.of(Map.of("security.group-memberships", "bob:lab")));
        List<Set<String>> submittedGroups = new ArrayList<>();
        List<Object> answers = new ArrayList<>();
        ClientService service = new MembershipVerifier(source, users, Runnable::run, Duration.ofDays(1))
                .wrapService(new ClientService() {
                    @Override
                    public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
                        submittedGroups.add(context.groups());
                        if (submittedGroups.size() == 1) {
                            reply.fail(new GroupLookupRequiredException(group));
                        }
                    }
                });

        service.submit(
                new CallContext("alice", 1, 2, 0, 0, "host").withGroups(Set.of("local")),
                new ClientRequest.CheckAccess("/", 4),
                new CallbackReply<>(answers::add, answers::add));

        assertThat(submittedGroups)
                .containsExactly(Set.of("local", "incomplete:"), Set.of("local", "incomplete:", expectedGroup));
        assertThat(answers).isEmpty();
    }
}
