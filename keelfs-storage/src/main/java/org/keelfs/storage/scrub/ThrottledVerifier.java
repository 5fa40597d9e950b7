package org.keelfs.storage.scrub;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.storage.copy.FinalizedReplicas;
import org.keelfs.storage.copy.ThrottledIo;
import org.keelfs.storage.replica.ReplicaReader;

/**
 * Verifies the checksums of replicas at a limited rate. The store marks a damaged one corrupt. Every method and
 * callback runs on the control loop.
 */
public final class ThrottledVerifier {
    private static final int STEP_BYTES = 1 << 20;

    /** The outcome of one step: the replica's bytes after it, which are 0 after a failure. */
    private record StepResult(long remainingBytes, Optional<IOException> failure) {}

    private final ThrottledIo context;
    private final int minChargedBytes;
    private boolean closed;

    /** A step of fewer than {@code minChargedBytes} is charged that many. */
    public ThrottledVerifier(ThrottledIo context, int minChargedBytes) {
        this.context = context;
        this.minChargedBytes = minChargedBytes;
    }

    /**
     * Passes the failure, if any, to {@code callback}. An open or newer replica is verified too, but it is a failure that it is
     * not {@code version}.
     */
    public void verifyReplica(ReplicaVersion version, Consumer<Optional<IOException>> callback) {
        verifyFrom(0, version.getLength(), version, callback);
    }

    /** Ends the running verifications without a call to their callbacks. */
    public void close() {
        closed = true;
    }

    private void verifyFrom(
            long offset, long remainingBytes, ReplicaVersion version, Consumer<Optional<IOException>> callback) {

        context.limiter()
                .runWhenAllowed(
                        Math.clamp(remainingBytes, minChargedBytes, STEP_BYTES),
                        () -> startStep(version, offset, result -> {
                            if (closed) {
                                return;
                            }
                            if (result.remainingBytes() > 0) {
                                verifyFrom(offset + STEP_BYTES, result.remainingBytes(), version, callback);
                            } else {
                                callback.accept(result.failure());
                            }
                        }));
    }

    /** A step on a hung volume fails when the volume times out, so that the other volumes are still verified. */
    private void startStep(ReplicaVersion version, long offset, Consumer<StepResult> callback) {
        IOException timeout = new IOException("the volume of block " + version.getBlockId() + " is out of service");
        context.runOnWorker(() -> verifyStep(version, offset), new StepResult(0, Optional.of(timeout)), callback);
    }

    /** Opens the replica for each step, so that a slow verification never keeps a deleted one's space in use. */
    private StepResult verifyStep(ReplicaVersion version, long offset) {
        try (ReplicaReader reader = context.store().openReader(version.getBlockId(), version.getGenerationStamp())) {
            reader.verifyRange(offset, STEP_BYTES);
            long remainingBytes = Math.max(0, reader.getReplica().length() - offset - STEP_BYTES);
            if (remainingBytes == 0) {
                FinalizedReplicas.openExactly(context.store(), version).close();
            }
            return new StepResult(remainingBytes, Optional.empty());
        } catch (IOException e) {
            return new StepResult(0, Optional.of(e));
        }
    }
}
