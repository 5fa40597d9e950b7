package org.keelfs.metadata.server;

import java.nio.file.Path;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.token.BlockTokens;

/** What stays the same for the life of a metadata server's process. */
public record ServerContext(
        NodeRuntime runtime, Configuration configuration, int serverIndex, Path dataDirectory, BlockTokens tokens) {

    /** Returns the thread that owns the durable state. */
    public EventLoop getApplyLoop() {
        return runtime.getEventLoop("apply");
    }

    public NodeAddress getAddress() {
        return configuration.get(ClusterSettings.METADATA_SERVERS).get(serverIndex);
    }
}
