package org.keelfs.core.supervision;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.keelfs.core.net.NodeAddress;

/** Acts on a storage process through its kernel, which works while the process hangs. No method blocks. */
public interface ProcessControl {
    /** Completes with whether the kernel accepted a data connection that the process then left unserved for {@code timeout}. */
    CompletableFuture<Boolean> probeForHang(NodeAddress address, Duration timeout);

    /** Asks for SIGKILL. It has no effect unless the process with {@code sessionId} has opened its {@link KillSocket}. */
    void killProcess(NodeAddress address, long sessionId);
}
