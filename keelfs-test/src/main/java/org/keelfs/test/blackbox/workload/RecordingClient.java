package org.keelfs.test.blackbox.workload;

import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.UserGroupInformation;
import org.keelfs.test.blackbox.history.HistoryClock;
import org.keelfs.test.blackbox.history.JsonLines;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Reply;
import org.keelfs.test.blackbox.history.Reply.Outcome;
import org.keelfs.test.blackbox.history.Request;

/** An unmodified Hadoop client with its own connections, whose calls are appended to the history. */
final class RecordingClient implements Closeable {
    private static final Set<String> REJECTIONS = Set.of(
            "java.io.FileNotFoundException",
            "org.apache.hadoop.fs.FileAlreadyExistsException",
            "org.apache.hadoop.hdfs.protocol.AlreadyBeingCreatedException");

    /** StandbyException is absent: a server that is deposed may have sent the change to the journal. */
    private static final Set<String> REFUSALS = Set.of(
            "org.apache.hadoop.ipc.RetriableException",
            "java.net.ConnectException",
            "org.apache.hadoop.net.ConnectTimeoutException");

    /** The code that performs a request. */
    interface Call {
        Reply invoke(DistributedFileSystem fileSystem) throws IOException, InterruptedException;
    }

    /** The code that performs a request with no result. */
    interface Action {
        void invoke(DistributedFileSystem fileSystem) throws IOException, InterruptedException;
    }

    private final String name;
    private final boolean retries;
    private final DistributedFileSystem fileSystem;
    private final JsonLines<Operation> history;

    private RecordingClient(
            String name, boolean retries, URI uri, Configuration configuration, JsonLines<Operation> history)
            throws IOException, InterruptedException {
        this.name = name;
        this.retries = retries;
        this.history = history;
        // Hadoop shares connections per UserGroupInformation, and this overload creates a new one.
        String user = UserGroupInformation.getCurrentUser().getShortUserName();
        fileSystem = (DistributedFileSystem) FileSystem.newInstance(uri, configuration, user);
    }

    /** Returns a client that retries and fails over as {@code configuration} says. */
    static RecordingClient connect(String name, Configuration configuration, JsonLines<Operation> history)
            throws IOException, InterruptedException {
        return new RecordingClient(name, true, FileSystem.getDefaultUri(configuration), configuration, history);
    }

    /** Returns a client that sends each call once, to {@code server} whether it is active or not. */
    static RecordingClient connectPinned(
            String name, URI server, int timeoutMillis, Configuration configuration, JsonLines<Operation> history)
            throws IOException, InterruptedException {
        Configuration pinned = new Configuration(configuration);
        pinned.setBoolean("dfs.client.retry.policy.enabled", false);
        pinned.setInt("ipc.client.connect.max.retries", 0);
        pinned.setInt("ipc.client.connect.max.retries.on.timeouts", 0);
        pinned.setBoolean("ipc.client.ping", false);
        pinned.setInt("ipc.client.rpc-timeout.ms", timeoutMillis);
        return new RecordingClient(name, false, server, pinned, history);
    }

    boolean retriesCalls() {
        return retries;
    }

    /** Returns the client, for set-up and clean-up calls that the checkers do not model. */
    DistributedFileSystem getFileSystem() {
        return fileSystem;
    }

    Reply recordCall(Request request, Call call) throws InterruptedException {
        long startMicros = HistoryClock.readMicros();
        Reply reply;
        try {
            reply = call.invoke(fileSystem);
        } catch (IOException | RuntimeException error) {
            reply = describeFailure(error);
        }
        history.append(new Operation(name, startMicros, HistoryClock.readMicros(), request, reply));
        return reply;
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

    private Reply describeFailure(Exception error) {
        String className = error instanceof RemoteException remote
                ? remote.getClassName()
                : error.getClass().getName();
        Outcome outcome = Outcome.UNKNOWN;
        if (REJECTIONS.contains(className)) {
            outcome = Outcome.REJECTED;
        } else if (!retries
                && REFUSALS.contains(className)
                && !String.valueOf(error.getMessage()).contains("The call may still take effect")) {
            outcome = Outcome.REFUSED;
        }
        String firstLine =
                String.valueOf(error.getMessage()).lines().findFirst().orElse("");
        return Reply.ofText(outcome, className + ": " + firstLine);
    }
}
