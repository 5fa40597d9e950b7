package org.keelfs.cli.http;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.keelfs.core.report.proto.DataPathStatus;
import org.keelfs.hdfs.transfer.DataTransferServer;
import org.keelfs.hdfs.transfer.TransferCounters;
import org.keelfs.storage.node.StorageNode;
import org.keelfs.storage.replica.ReplicaInventory;
import org.keelfs.storage.replica.VolumeState;
import org.keelfs.storage.replica.VolumeStatus;

/** The endpoints of a storage node. */
public record StorageMonitor(StorageNode node, ReplicaInventory inventory, DataTransferServer.Listener dataPort)
        implements NodeMonitor {
    @Override
    public Optional<String> findUnreadyReason() {
        List<VolumeStatus> volumes = inventory.getVolumes();
        if (volumes.stream().anyMatch(volume -> volume.state() == VolumeState.SCANNING)) {
            return Optional.of("scanning its volumes");
        }
        List<VolumeStatus> servingVolumes =
                volumes.stream().filter(volume -> volume.state().isServing()).toList();
        if (servingVolumes.isEmpty()) {
            return Optional.of("no volume is usable");
        }
        return node.findMembershipProblem()
                .or(() -> servingVolumes.stream().allMatch(volume -> node.isVolumeValidated(volume.volumeIndex()))
                        ? Optional.empty()
                        : Optional.of("the active server has not validated the report of each volume"));
    }

    @Override
    public void collectMetrics(Metrics metrics) {
        addVolumeGauge(
                metrics,
                "volume_serving",
                "Whether a volume's replicas are readable.",
                volume -> volume.state().isServing() ? 1 : 0);
        addVolumeGauge(
                metrics,
                "volume_slow",
                "Whether a recent disk operation took unusually long.",
                volume -> volume.slow() ? 1 : 0);
        addVolumeGauge(
                metrics,
                "volume_timed_out",
                "Whether a volume is absent because an operation exceeded its deadline.",
                volume -> volume.state() == VolumeState.TIMED_OUT ? 1 : 0);
        addVolumeGauge(metrics, "volume_capacity_bytes", "A volume's size.", VolumeStatus::capacityBytes);
        addVolumeGauge(
                metrics,
                "volume_available_bytes",
                "The space left for replicas, including the trash.",
                VolumeStatus::availableBytes);
        addVolumeGauge(metrics, "volume_replicas", "The replicas on a volume.", VolumeStatus::replicaCount);
        addTransferMetrics(metrics);
        metrics.addCounter("received_copy_orders", "Copy orders that this process has received.", (double)
                        node.getCopyOrderCount())
                .addCounter("received_delete_orders", "Delete orders that this process has received.", (double)
                        node.getDeleteOrderCount());
    }

    private void addTransferMetrics(Metrics metrics) {
        TransferCounters counters = dataPort.getCounters();
        DataPathStatus.Builder status = dataPort.describeDataPath();
        metrics.addCounter(
                        "read_bytes",
                        "The bytes of finished block reads.",
                        counters.readBytes().doubleValue())
                .addCounter(
                        "written_bytes",
                        "The bytes received in write pipelines.",
                        counters.writtenBytes().doubleValue())
                .addCounter(
                        "pipeline_failures",
                        "Pipelines that ended before their last packet.",
                        counters.pipelineFailures().doubleValue())
                .addGauge("data_requests", "The reads and writes in progress.", dataPort.getRequestCount())
                .addGauge(
                        "disk_wait_seconds",
                        "The median age of the oldest disk call, over 3 s.",
                        status.getDiskWaitMillis() / 1000.0)
                .addGauge(
                        "unreachable_peers",
                        "The storage nodes that do not answer this node's probes.",
                        status.getUnreachablePeersCount());
    }

    private void addVolumeGauge(Metrics metrics, String name, String help, Function<VolumeStatus, Number> value) {
        metrics.addGauge(
                name,
                help,
                "volume",
                inventory.getVolumes().stream()
                        .collect(Collectors.toMap(volume -> Integer.toString(volume.volumeIndex()), value)));
    }
}
