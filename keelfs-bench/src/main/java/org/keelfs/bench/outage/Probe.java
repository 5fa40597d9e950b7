package org.keelfs.bench.outage;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ObjLongConsumer;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.Results;
import org.keelfs.reference.client.ClientDriver;
import org.keelfs.reference.client.ClientKind;
import org.keelfs.reference.client.ClientSession;

/**
 * One real client that only writes or only reads, on a fixed schedule. It alternates between a
 * whole small file and a chunk of a long stream.
 */
final class Probe {
    /** What the probes of one kind of client share. {@code recorder} receives each operation with its due time. */
    record Context(
            ClientKind kind,
            ClientDriver driver,
            ProbeFiles files,
            ProbeSpec spec,
            Duration timeout,
            ObjLongConsumer<Observation> recorder) {}

    private interface Operation {
        /** Returns whether the answer was right. */
        boolean run() throws IOException;
    }

    private final Context context;
    private final boolean writes;
    private ClientSession session;
    private String streamPath = "";
    private int streamOffset;
    private volatile long dueNanos;
    private volatile long endNanos = Long.MAX_VALUE;

    Probe(Context context, boolean writes, long firstDueNanos) throws IOException {
        this.context = context;
        this.writes = writes;
        dueNanos = firstDueNanos;
        session = context.driver().openSession(context.timeout());
    }

    /** Returns the due time of the running or next operation. */
    long getDueNanos() {
        return dueNanos;
    }

    /** Makes {@link #runSchedule} return once it has run the operations that are due by now, and closed the stream. */
    void requestStop() {
        endNanos = System.nanoTime();
    }

    void runSchedule() throws IOException {
        long periodNanos = context.spec().period().toNanos();
        for (long index = 0; dueNanos < endNanos; index++) {
            LoadOptions.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
            Operation fileOperation = writes ? this::writeSmallFile : this::readSmallFile;
            Operation streamOperation = writes ? this::writeChunk : this::readChunk;
            // At most one operation waits behind the running one. Two stalls in a row then add up, but a client that
            // merely
            // needs longer than the period builds no backlog that would read as an outage.
            long nextNanos = Math.max(dueNanos + periodNanos, System.nanoTime());
            if (!runOperation(index % 2 == 0 ? streamOperation : fileOperation)) {
                session.close();
                session = context.driver().openSession(context.timeout());
                streamOffset = 0;
                nextNanos = System.nanoTime();
            }
            dueNanos = nextNanos;
        }
        if (streamOffset > 0) {
            dueNanos = System.nanoTime();
            runOperation(this::closeStream);
        }
        session.close();
    }

    /** Records the operation, and returns whether it ended within the timeout of its due time. */
    private boolean runOperation(Operation operation) {
        boolean correct = true;
        IOException failure = null;
        try {
            correct = operation.run();
        } catch (IOException e) {
            failure = e;
        }
        long elapsedNanos = System.nanoTime() - dueNanos;
        boolean timedOut = elapsedNanos >= context.timeout().toNanos();
        double seconds = Results.round(elapsedNanos / 1e9);
        String problem = correct ? "" : "a read returned wrong bytes";
        context.recorder()
                .accept(
                        new Observation(
                                1,
                                writes ? seconds : 0,
                                writes ? 0 : seconds,
                                failure == null || failure instanceof SocketTimeoutException ? 0 : 1,
                                timedOut ? 1 : 0,
                                correct ? 0 : 1,
                                failure == null
                                        ? problem
                                        : failure.toString().lines().findFirst().orElseThrow()),
                        dueNanos);
        return !timedOut;
    }

    private boolean writeSmallFile() throws IOException {
        String path = context.files().createOutputPath(context.kind());
        session.writeFile(path, ProbeFiles.getContents(path, 0, ProbeFiles.SMALL_FILE_BYTES));
        context.files().recordAcknowledgement(path, ProbeFiles.SMALL_FILE_BYTES);
        return true;
    }

    private boolean readSmallFile() throws IOException {
        String path =
                context.files().getSmallInputPath(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE));
        return Arrays.equals(session.readFile(path), ProbeFiles.getContents(path, 0, ProbeFiles.SMALL_FILE_BYTES));
    }

    private boolean writeChunk() throws IOException {
        int offset = takeStreamOffset();
        if (offset == 0) {
            streamPath = context.files().createOutputPath(context.kind());
        }
        session.writeStream(
                streamPath,
                ProbeFiles.getContents(streamPath, offset, context.spec().writeChunkBytes()));
        streamOffset = offset + context.spec().writeChunkBytes();
        return streamOffset < context.spec().maxStreamBytes() || closeStream();
    }

    private boolean readChunk() throws IOException {
        int offset = takeStreamOffset();
        String path = context.files().getStreamInputPath();
        byte[] expected = ProbeFiles.getContents(path, offset, context.spec().readChunkBytes());
        boolean correct = Arrays.equals(session.readStream(path, expected.length), expected);
        streamOffset = offset + expected.length;
        return (streamOffset < ProbeFiles.STREAM_INPUT_BYTES || closeStream()) && correct;
    }

    private boolean closeStream() throws IOException {
        int length = takeStreamOffset();
        session.closeStreams();
        if (writes) {
            context.files().recordAcknowledgement(streamPath, length);
        }
        return true;
    }

    /** Resets the offset, so that an operation that throws leaves no stream, as in the session. */
    private int takeStreamOffset() {
        int offset = streamOffset;
        streamOffset = 0;
        return offset;
    }
}
