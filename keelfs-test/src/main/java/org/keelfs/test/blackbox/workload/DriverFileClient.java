package org.keelfs.test.blackbox.workload;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelfs.reference.client.ClientDriver;
import org.keelfs.reference.client.ClientSession;
import org.keelfs.test.blackbox.history.ClientType;
import org.keelfs.test.blackbox.history.Reply;
import org.keelfs.test.blackbox.history.Request;
import org.keelfs.test.blackbox.history.Request.Kind;
import org.keelfs.test.blackbox.history.WholeFile;

/** The Go or Rust client, in a child process. Its files have the cluster's default block size and replication. */
final class DriverFileClient implements WholeFileClient {
    /** Above the 30 s for which a call may be held. */
    private static final Duration TIMEOUT = Duration.ofSeconds(40);

    private final ClientDriver driver;
    private final CallRecorder recorder;
    private @Nullable ClientSession session;

    DriverFileClient(ClientDriver driver, CallRecorder recorder) {
        this.driver = driver;
        this.recorder = recorder;
    }

    @Override
    public ClientType getClientType() {
        return recorder.getClientType();
    }

    @Override
    public List<Kind> getQueryKinds() {
        return List.of(Kind.GET, Kind.GET_LENGTH);
    }

    @Override
    public Reply recordCall(Request request) throws InterruptedException {
        return recorder.recordCall(request, () -> {
            ClientSession openSession = session == null ? driver.openSession(TIMEOUT) : session;
            session = openSession;
            try {
                return sendRequest(openSession, request);
            } catch (SocketTimeoutException error) {
                session = null;
                openSession.close();
                throw error;
            }
        });
    }

    private static Reply sendRequest(ClientSession session, Request request) throws IOException {
        String path = request.subject() + request.name();
        switch (request.kind()) {
            case PUT -> session.writeFile(path, WholeFile.ofPut(request).getBytes(0, request.length()));
            case MOVE -> session.renameFile(path, request.subject() + WholeFile.FINAL_NAME);
            case DELETE -> session.deleteFile(path);
            case GET -> {
                return Reply.ofBytes(session.readFile(path));
            }
            case GET_LENGTH -> {
                return Reply.ofFile(Math.toIntExact(session.getFileLength(path)), List.of());
            }
            default -> throw new IllegalArgumentException("not a call of a client driver: " + request);
        }
        return Reply.OK;
    }
}
