package org.keelfs.storage.scrub;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.runtime.StallScope;
import org.keelfs.storage.copy.FinalizedReplicas;
import org.keelfs.storage.copy.ThrottledIo;
import org.keelfs.storage.replica.ReplicaReader;

/**
 * Verifies the checksums of finalized replicas at a limited rate. The store marks a damaged one corrupt. Every method and
 * callback runs on the control loop.
 */
public final class ThrottledVerifier {
    private static final int STEP_BYTES = 1 << 20;

    private final ThrottledIo context;
    private final int minChargedBytes;
    private boolean closed;

    /** A step of fewer than {@code minChargedBytes} is charged that many. */
    public ThrottledVerifier(ThrottledIo context, int minChargedBytes) {
        this.context = context;
        this.minChargedBytes = minChargedBytes;
    }

    /** Passes the failure, if any, to {@code callback}. It is a failure too if the replica is not {@code version}. */
    public void verifyReplica(ReplicaVersion version, Consumer<Optional<IOException>> callback) {
        verifyFrom(0, version, callback);
    }

    /** Ends the running verifications without a call to their callbacks. */
    public void close() {
        closed = true;
    }

    private void verifyFrom(long offset, ReplicaVersion version, Consumer<Optional<IOException>> callback) {
        long remainingBytes = version.getLength() - offset;
        context.limiter()
                .runWhenAllowed(
                        Math.clamp(remainingBytes, minChargedBytes, STEP_BYTES),
                        () -> startStep(version, offset, failure -> {
                            if (closed) {
                                return;
                            }
                            if (failure.isEmpty() && remainingBytes > STEP_BYTES) {
                                verifyFrom(offset + STEP_BYTES, version, callback);
                            } else {
                                callback.accept(failure);
                            }
                        }));
    }

    /** A step on a hung volume fails when the volume times out, so that the other volumes are still verified. */
    private void startStep(ReplicaVersion version, long offset, Consumer<Optional<IOException>> callback) {
        Consumer<Optional<IOException>> loopCallback =
                failure -> context.loop().execute(() -> callback.accept(failure));
        context.workers().execute(() -> {
            StallScope scope = StallScope.open(() -> loopCallback.accept(Optional.of(
                    new IOException("the volume of block " + version.getBlockId() + " is out of service"))));
            Optional<IOException> failure;
            try (scope) {
                failure = verifyStep(version, offset);
            }
            if (!scope.isStalled()) {
                loopCallback.accept(failure);
            }
        });
    }

    /** Opens the replica for each step, so that a slow verification never keeps a deleted one's space in use. */
    private Optional<IOException> verifyStep(ReplicaVersion version, long offset) {
        try (ReplicaReader reader = FinalizedReplicas.openExactly(context.store(), version)) {
            reader.verifyRange(offset, STEP_BYTES);
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of(e);
        }
    }
}
