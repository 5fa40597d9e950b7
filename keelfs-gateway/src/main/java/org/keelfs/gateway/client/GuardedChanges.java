package org.keelfs.gateway.client;

import java.io.IOException;
import org.apache.hadoop.ipc.RemoteException;
import org.jspecify.annotations.Nullable;
import org.keelfs.hdfs.rpc.ExceptionClassNames;
import org.keelfs.metadata.api.CallOrigin;
import org.keelfs.metadata.api.ErrorKind;

/**
 * Keeps a delayed call from affecting what its HTTP client wrote after leaving. The server refuses a change of an existing file, and
 * names that file's version. If the client is still connected, a new call states that version.
 */
public final class GuardedChanges {
    /** The last call after these states no version, so that a change of a file that others keep changing ends. */
    private static final int MAX_GUARDED_CALL_COUNT = 4;

    private static final String REFUSAL_CLASS_NAME = ExceptionClassNames.getClassName(ErrorKind.TARGET_CHANGED);

    private GuardedChanges() {}

    /** One call, with its retries. */
    public interface Change<R, X extends Throwable> {
        @Nullable
        R call() throws IOException, X;
    }

    /** Runs {@code change} as often as the server needs. */
    public static <R, X extends Throwable> @Nullable R runChange(Change<R, X> change) throws IOException, X {
        long version = CallOrigin.NO_TARGET_VERSION;
        for (int callCount = 0; callCount < MAX_GUARDED_CALL_COUNT && RequestRetries.CURRENT.isBound(); callCount++) {
            RequestRetries retries = RequestRetries.CURRENT.get();
            retries.setTargetVersion(version);
            try {
                return change.call();
            } catch (RemoteException e) {
                if (!e.getClassName().equals(REFUSAL_CLASS_NAME)) {
                    throw e;
                }
                version = Long.parseLong(e.getMessage());
            } finally {
                retries.setTargetVersion(CallOrigin.ANY_TARGET_VERSION);
            }
            retries.checkClient();
        }
        return change.call();
    }

    /** Returns the version that the current thread's call states. */
    static long getTargetVersion() {
        return RequestRetries.CURRENT.isBound()
                ? RequestRetries.CURRENT.get().getTargetVersion()
                : CallOrigin.ANY_TARGET_VERSION;
    }
}
