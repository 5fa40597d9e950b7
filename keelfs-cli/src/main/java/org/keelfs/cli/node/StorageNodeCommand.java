package org.keelfs.cli.node;

import java.io.IOException;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.config.NodeSettings;
import org.keelfs.cli.config.RackFile;
import org.keelfs.cli.config.Reloader;
import org.keelfs.cli.http.NodeMonitor;
import org.keelfs.cli.http.StorageMonitor;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.netty.ProcessRuntime;
import org.keelfs.core.supervision.KillSocket;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.hdfs.datanode.DataServices;
import org.keelfs.hdfs.token.TokenEnvelopes;
import org.keelfs.hdfs.transfer.DataTransferServer;
import org.keelfs.hdfs.transfer.ReplicaAccess;
import org.keelfs.storage.node.StorageNode;
import org.keelfs.storage.report.NodeIdentity;
import org.keelfs.storage.volume.DiskReplicaStore;
import picocli.CommandLine.Command;

/** {@code keelfs storage-node}. */
@Command(name = "storage-node", description = "Runs a storage node in the foreground.")
public final class StorageNodeCommand extends NodeCommand {
    @Override
    NodeKind getKind() {
        return NodeKind.STORAGE_NODE;
    }

    @Override
    NodeMonitor startNode(ProcessRuntime runtime, Configuration configuration, String name, Reloader reloader)
            throws IOException {
        RackFile.Entry entry = RackFile.getEntry(configuration, name);
        DiskReplicaStore store =
                StartupWaits.openVolumes(runtime, configuration, NodeSettings.getVolumes(configuration, name));
        DataServices services = new DataServices(runtime, configuration);
        StorageNode node = StorageNode.start(
                runtime,
                configuration,
                new NodeIdentity(name, entry.rack(), entry.address()),
                store,
                services::getWriteCount,
                runtime.getEventLoop("control"));
        reloader.watchRack(entry, node::setRack);
        BlockTokens tokens = new BlockTokens(ClusterSecret.load(configuration), node.getTokenClock(), configuration);
        DataTransferServer.Listener dataPort = services.listen(
                entry.address(),
                new ReplicaAccess(
                        store, tokens, node.getReadGate(), node.getSessionId(), TokenEnvelopes.load(configuration)),
                node);
        Runtime.getRuntime()
                .addShutdownHook(new Thread(() -> services.drainRequests(node, dataPort), "drain-requests"));
        if (configuration.get(NodeSettings.KILL_IF_HUNG)) {
            KillSocket.open(entry.address(), ClusterSecret.load(configuration), node.getSessionId());
        }
        // Every order, copy and incremental report waits for this one thread, while each client has its own.
        runtime.getEventLoop("control").raisePriority();
        HeapTrimmer.start(runtime.getEventLoop("control"));
        new EarlyCollector(runtime.getEventLoop("control"), dataPort::getRequestCount).checkEden();
        return new StorageMonitor(node, store, dataPort);
    }
}
