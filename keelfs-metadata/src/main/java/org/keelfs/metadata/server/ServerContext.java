package org.keelfs.metadata.server;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.metadata.recovery.Version3Members;

/**
 * What stays the same for the life of a metadata server's process.
 *
 * @param version3Members null where every storage node runs this release
 */
public record ServerContext(
        NodeRuntime runtime,
        Configuration configuration,
        int serverIndex,
        Path dataDirectory,
        BlockTokens tokens,
        @Nullable Version3Members version3Members) {
    public ServerContext(
            NodeRuntime runtime, Configuration configuration, int serverIndex, Path dataDirectory, BlockTokens tokens) {
        this(runtime, configuration, serverIndex, dataDirectory, tokens, null);
    }

    /** Returns the thread that owns the durable state. */
    public EventLoop getApplyLoop() {
        return runtime.getEventLoop("apply");
    }

    public NodeAddress getAddress() {
        return configuration.get(ClusterSettings.METADATA_SERVERS).get(serverIndex);
    }
}
