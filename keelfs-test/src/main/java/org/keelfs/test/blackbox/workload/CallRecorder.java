package org.keelfs.test.blackbox.workload;

import java.io.IOException;
import java.util.Set;
import org.apache.hadoop.ipc.RemoteException;
import org.keelfs.test.blackbox.history.ClientType;
import org.keelfs.test.blackbox.history.HistoryClock;
import org.keelfs.test.blackbox.history.JsonLines;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Reply;
import org.keelfs.test.blackbox.history.Reply.Outcome;
import org.keelfs.test.blackbox.history.Request;

/** Appends one client's calls to the history. Thread-safe. */
record CallRecorder(String clientName, JsonLines<Operation> history) {
    private static final int MAX_MESSAGE_LENGTH = 400;
    private static final Set<String> REJECTIONS = Set.of(
            "java.io.FileNotFoundException",
            "org.apache.hadoop.fs.FileAlreadyExistsException",
            "org.apache.hadoop.hdfs.protocol.AlreadyBeingCreatedException");

    /** StandbyException is absent: a server that is deposed may have sent the change to the journal. */
    private static final Set<String> REFUSALS =
            Set.of(Reply.RETRYABLE_ERROR, "java.net.ConnectException", "org.apache.hadoop.net.ConnectTimeoutException");

    /** The code that performs a request. */
    interface Call {
        Reply invoke() throws IOException, InterruptedException;
    }

    ClientType getClientType() {
        return ClientType.parseName(clientName);
    }

    Reply recordCall(Request request, Call call) throws InterruptedException {
        long startMicros = HistoryClock.readMicros();
        Reply reply;
        try {
            reply = call.invoke();
        } catch (IOException | RuntimeException error) {
            reply = describeFailure(error);
        }
        history.append(new Operation(clientName, startMicros, HistoryClock.readMicros(), request, reply));
        return reply;
    }

    private Reply describeFailure(Exception error) {
        String className = error instanceof RemoteException remote
                ? remote.getClassName()
                : error.getClass().getName();
        String message = String.valueOf(error.getMessage()).replaceAll("\\s+", " ");
        Outcome outcome = Outcome.UNKNOWN;
        if (REJECTIONS.contains(className)) {
            outcome = Outcome.REJECTED;
        } else if (!getClientType().retriesCalls()
                && REFUSALS.contains(className)
                && !message.contains("The call may still take effect")) {
            outcome = Outcome.REFUSED;
        }
        return Reply.ofText(
                outcome, className + ": " + message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
    }
}
