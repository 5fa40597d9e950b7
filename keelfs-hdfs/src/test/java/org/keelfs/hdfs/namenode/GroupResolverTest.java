package org.keelfs.hdfs.namenode;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.core.config.Configuration;
import org.keelfs.hdfs.rpc.RpcCall;
import org.keelfs.metadata.admin.CallbackReply;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.CheckAccess;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.Reply;

class GroupResolverTest {
    @Test
    void returnsACallToItsNetworkThreadAfterALookup(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("groups"), "lab:alice");
        List<CallContext> submitted = new CopyOnWriteArrayList<>();
        CompletableFuture<Runnable> networkTask = new CompletableFuture<>();
        ClientService service = new GroupResolver(Configuration.of(Map.of("security.group-source", file.toString())))
                .wrapService(new ClientService() {
                    @Override
                    public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
                        submitted.add(context);
                    }
                });

        service.submit(new CallContext("alice", 1, 2, 0, 0, "host"), new CheckAccess("/", 0), new Reply<>() {
            @Override
            public void succeed(Done result) {}

            @Override
            public void fail(ClientException error) {
                networkTask.completeExceptionally(error);
            }

            @Override
            public void runWhenWritable(Runnable task) {
                networkTask.complete(task);
            }
        });

        Runnable task = networkTask.get(1, TimeUnit.MINUTES);
        assertThat(submitted).isEmpty();
        task.run();
        assertThat(submitted).extracting(CallContext::groups).containsExactly(Set.of("lab"));
    }

    @Test
    void doesNotRepeatAFailedLookupForEachRetry(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("groups"), "");
        GroupResolver resolver = new GroupResolver(Configuration.of(
                Map.of("security.group-source", file.toString(), "security.group-refresh-interval", "1d")));
        Files.delete(file);
        assertThat(canResolveUser(resolver, "alice")).isFalse();

        Files.writeString(file, "lab:alice,bob");
        assertThat(canResolveUser(resolver, "alice")).isFalse();
        assertThat(canResolveUser(resolver, "bob")).isTrue();

        resolver.invalidateGroups();
        assertThat(canResolveUser(resolver, "alice")).isTrue();
    }

    @Test
    void failedLookupLeavesTheOutcomeOfARetriedChangeUnknown(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("groups"), "");
        ClientService service = new GroupResolver(Configuration.of(Map.of("security.group-source", file.toString())))
                .wrapService(new ClientService() {
                    @Override
                    public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {}
                });
        Files.delete(file);
        CompletableFuture<ClientException> error = new CompletableFuture<>();

        service.submit(
                new CallContext("alice", 1, 2, 0, 1, "host"),
                new ClientRequest.Delete("/f", false),
                new CallbackReply<>(_ -> {}, error::complete));

        assertThat(error.get(1, TimeUnit.MINUTES)).hasMessageStartingWith(RpcCall.UNKNOWN_OUTCOME);
    }

    private static boolean canResolveUser(GroupResolver resolver, String name) throws Exception {
        CompletableFuture<Boolean> resolved = new CompletableFuture<>();
        resolver.resolveUser(name, _ -> resolved.complete(false), _ -> resolved.complete(true));
        return resolved.get(1, TimeUnit.MINUTES);
    }
}
