package org.keelfs.metadata.server;

import java.nio.file.Path;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.member.MemberKind;
import org.keelfs.core.member.MemberRegistry;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.token.BlockTokens;

/**
 * What stays the same for the life of a metadata server's process.
 *
 * @param members the current journal nodes and servers, which the journal client keeps up to date
 */
public record ServerContext(
        NodeRuntime runtime,
        Configuration configuration,
        int serverIndex,
        Path dataDirectory,
        BlockTokens tokens,
        MemberRegistry members) {
    public ServerContext(
            NodeRuntime runtime, Configuration configuration, int serverIndex, Path dataDirectory, BlockTokens tokens) {
        this(runtime, configuration, serverIndex, dataDirectory, tokens, new MemberRegistry(configuration));
    }

    /** Returns the thread that owns the durable state. */
    public EventLoop getApplyLoop() {
        return runtime.getEventLoop("apply");
    }

    public NodeAddress getAddress() {
        return MemberKind.SERVER.getConfiguredAddress(configuration, serverIndex);
    }
}
