package org.keelfs.test.blackbox.workload;

import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.security.UserGroupInformation;
import org.keelfs.test.blackbox.history.ClientType;
import org.keelfs.test.blackbox.history.Reply;
import org.keelfs.test.blackbox.history.Reply.Outcome;
import org.keelfs.test.blackbox.history.Request;

/** An unmodified Hadoop client with its own connections, whose calls are appended to the history. */
final class RecordingClient implements Closeable {
    /** The code that performs a request. */
    interface Call {
        Reply invoke(DistributedFileSystem fileSystem) throws IOException, InterruptedException;
    }

    /** The code that performs a request with no result. */
    interface Action {
        void invoke(DistributedFileSystem fileSystem) throws IOException, InterruptedException;
    }

    private final CallRecorder recorder;
    private final DistributedFileSystem fileSystem;

    private RecordingClient(CallRecorder recorder, URI uri, Configuration configuration)
            throws IOException, InterruptedException {
        this.recorder = recorder;
        // Hadoop shares connections per UserGroupInformation, and this overload creates a new one.
        String user = UserGroupInformation.getCurrentUser().getShortUserName();
        fileSystem = (DistributedFileSystem) FileSystem.newInstance(uri, configuration, user);
    }

    /** Returns a client that retries and fails over as {@code configuration} says. */
    static RecordingClient connect(CallRecorder recorder, Configuration configuration)
            throws IOException, InterruptedException {
        return new RecordingClient(recorder, FileSystem.getDefaultUri(configuration), configuration);
    }

    /** Returns a client that sends each call once, to {@code server} whether it is active or not. */
    static RecordingClient connectPinned(
            CallRecorder recorder, URI server, int timeoutMillis, Configuration configuration)
            throws IOException, InterruptedException {
        Configuration pinned = new Configuration(configuration);
        pinned.unset("dfs.client.failover.proxy.provider." + server.getHost());
        pinned.setBoolean("dfs.client.retry.policy.enabled", false);
        pinned.setInt("ipc.client.connect.max.retries", 0);
        pinned.setInt("ipc.client.connect.max.retries.on.timeouts", 0);
        pinned.setBoolean("ipc.client.ping", false);
        pinned.setInt("ipc.client.rpc-timeout.ms", timeoutMillis);
        return new RecordingClient(recorder, server, pinned);
    }

    ClientType getClientType() {
        return recorder.getClientType();
    }

    /** Returns the client, for set-up and clean-up calls that the checkers do not model. */
    DistributedFileSystem getFileSystem() {
        return fileSystem;
    }

    Reply recordCall(Request request, Call call) throws InterruptedException {
        return recorder.recordCall(request, () -> call.invoke(fileSystem));
    }

    /** Records the blocks of the closed file that {@code request} names. */
    void recordBlocks(Request request) throws InterruptedException {
        String path = request.subject() + request.name();
        recorder.recordCall(
                request,
                () -> Reply.ofBlocks(
                        fileSystem.getClient().getLocatedBlocks(path, 0, Long.MAX_VALUE).getLocatedBlocks().stream()
                                .map(located -> new Reply.Block(
                                        located.getBlock().getBlockId(),
                                        located.getBlock().getGenerationStamp(),
                                        located.getBlockSize()))
                                .toList()));
    }

    /** Returns whether the action succeeded. */
    boolean recordAction(Request request, Action action) throws InterruptedException {
        Reply reply = recordCall(request, client -> {
            action.invoke(client);
            return Reply.OK;
        });
        return reply.outcome() == Outcome.OK;
    }

    @Override
    public void close() throws IOException {
        fileSystem.close();
    }
}
