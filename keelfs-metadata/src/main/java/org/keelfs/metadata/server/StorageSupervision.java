package org.keelfs.metadata.server;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.keelfs.core.config.HeartbeatSettings;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.supervision.ProcessControl;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.supervision.StorageSupervisor;
import org.keelfs.metadata.supervision.StorageSupervisor.Pipeline;
import org.keelfs.metadata.supervision.StorageSupervisor.StorageProcess;

/** Runs the {@link StorageSupervisor} on a thread of its own. It kills only while the server is active and out of safe mode. */
public record StorageSupervision(MetadataServer server, EventLoop loop, StorageSupervisor supervisor) {
    /** Thread-safe. */
    public static void start(MetadataServer server, ProcessControl control) {
        ServerContext context = server.getContext();
        new StorageSupervision(
                        server,
                        context.runtime().getEventLoop("supervisor"),
                        new StorageSupervisor(control, context.configuration().get(HeartbeatSettings.INTERVAL)))
                .scheduleCheck();
    }

    private void scheduleCheck() {
        server.getContext().getApplyLoop().schedule(StorageSupervisor.CHECK_INTERVAL, () -> {
            ServerInstance instance = server.getInstance();
            MetadataState state = instance.getState();
            Liveness liveness = instance.getLiveness();
            boolean observing = !state.safeMode().isOn();
            boolean serving = observing && instance.isActive() && instance.hasQuorum();
            loop.execute(() -> {
                supervisor.checkProcesses(
                        observing ? listProcesses(state.roster(), liveness) : List.of(),
                        () -> streamPipelines(state),
                        serving);
                scheduleCheck();
            });
        });
    }

    /** It reads beside the apply thread, so a block that opens or closes meanwhile can be missing. */
    private static Stream<Pipeline> streamPipelines(MetadataState state) {
        BlockTable blocks = state.blocks();
        return blocks.streamOpenBlockIds().mapMulti((blockId, pipelines) -> {
            Lease lease = state.namespace().getLeases().findLease(blocks.getOwner(blockId));
            if (lease != null) {
                pipelines.accept(new Pipeline(
                        blocks.getMembers(blockId),
                        Math.max(1, lease.getMinReplicaCount()),
                        ClientProfile.identifyWriter(lease.getClientName()).canRecoverPipeline()));
            }
        });
    }

    private static List<StorageProcess> listProcesses(Roster roster, Liveness liveness) {
        List<StorageProcess> processes = new ArrayList<>();
        for (RosterNode node : roster.getNodes()) {
            NodeHeartbeat heartbeat = liveness.findHeartbeat(node.name());
            if (heartbeat != null && heartbeat.connected()) {
                processes.add(new StorageProcess(
                        node.index(),
                        node.name(),
                        node.address(),
                        heartbeat.message().getSessionId(),
                        heartbeat.message().getSequence(),
                        heartbeat.message().getTransferCount()));
            }
        }
        return processes;
    }
}
