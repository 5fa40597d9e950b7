package org.keelfs.metadata.membership;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.report.proto.Heartbeat;
import org.keelfs.core.report.proto.VolumeStatus;
import org.keelfs.metadata.checkpoint.DurableState;
import org.keelfs.metadata.membership.RosterVolume.Presence;
import org.keelfs.metadata.proto.NodeRegistration;
import org.keelfs.metadata.proto.RosterEdit;
import org.keelfs.metadata.proto.RosterSection;
import org.keelfs.metadata.proto.ServiceState;
import org.keelfs.metadata.proto.ServiceStateChange;
import org.keelfs.metadata.proto.VolumeSet;
import org.keelfs.metadata.table.UndoLog;

/**
 * The durable list of every storage node and volume, which is how a server knows what it has not heard from. The apply
 * thread writes by copying, so any thread may read.
 */
public final class Roster implements DurableState {
    private final Map<String, Integer> nodeIndexesByName = new ConcurrentHashMap<>();
    private final Map<String, Integer> rackIndexesByName = new HashMap<>();

    @SuppressWarnings("ArrayRecordComponent") // Compared by identity.
    private record PresentVolumes(RosterVolume[] source, BitSet indexes) {}

    private final List<RosterListener> listeners = new CopyOnWriteArrayList<>();

    /** Pins that only this copy of the roster has, because a feature version below 3 cannot store one. */
    private final Set<String> locallyPinnedNames = ConcurrentHashMap.newKeySet();

    private volatile RosterNode[] nodes = {};
    private volatile RosterVolume[] volumes = {};

    /** Repeats a field of {@code volumes} compactly, because every located block looks it up. */
    private volatile int[] nodeIndexesByVolume = {};

    /** The same for the presence, which repair looks up for every replica. It is computed on demand. */
    private volatile PresentVolumes presentVolumes = new PresentVolumes(volumes, new BitSet());

    private volatile int rackCount;
    private volatile long namespaceId;
    private volatile long clockMillis;

    public void addListener(RosterListener listener) {
        listeners.add(listener);
    }

    /** Returns a roster that keeps the present nodes and volumes, for lookups by index. */
    public Roster createSnapshot() {
        Roster snapshot = new Roster();
        snapshot.nodes = nodes;
        snapshot.volumes = volumes;
        snapshot.nodeIndexesByVolume = nodeIndexesByVolume;
        return snapshot;
    }

    public void removeListener(RosterListener listener) {
        listeners.remove(listener);
    }

    /** Returns the random, positive id of this file system, or 0 until the first active server has journaled it. */
    public long getNamespaceId() {
        return namespaceId;
    }

    /** Returns whether a node's persisted namespace id, or 0 for none, is known to differ from this file system's. */
    public boolean isForeignNamespace(long nodeNamespaceId) {
        return nodeNamespaceId != 0 && namespaceId != 0 && nodeNamespaceId != namespaceId;
    }

    /** Returns the journaled time for which active servers have listened to heartbeats. Absences are measured in it. */
    public long getClockMillis() {
        return clockMillis;
    }

    public int getNodeCount() {
        return nodes.length;
    }

    /** Returns an upper bound on {@link RosterNode#rackIndex}. */
    public int getRackCount() {
        return rackCount;
    }

    public int getVolumeCount() {
        return volumes.length;
    }

    /** Returns the nodes at this moment, in index order. */
    public List<RosterNode> getNodes() {
        return Collections.unmodifiableList(Arrays.asList(nodes));
    }

    public RosterNode getNode(int nodeIndex) {
        return nodes[nodeIndex];
    }

    public @Nullable RosterNode findNode(String name) {
        Integer nodeIndex = nodeIndexesByName.get(name);
        return nodeIndex == null ? null : nodes[nodeIndex];
    }

    public RosterVolume getVolume(int volumeIndex) {
        return volumes[volumeIndex];
    }

    /** Returns whether the volume's presence is {@code PRESENT}, without the cache miss of {@link #getVolume}. */
    public boolean isVolumePresent(int volumeIndex) {
        RosterVolume[] currentVolumes = volumes;
        PresentVolumes present = presentVolumes;
        if (present.source() != currentVolumes) {
            present = new PresentVolumes(currentVolumes, new BitSet(currentVolumes.length));
            for (RosterVolume volume : currentVolumes) {
                present.indexes().set(volume.index(), volume.presence() == Presence.PRESENT);
            }
            presentVolumes = present;
        }
        return present.indexes().get(volumeIndex);
    }

    public int getNodeIndexOfVolume(int volumeIndex) {
        return nodeIndexesByVolume[volumeIndex];
    }

    public Stream<RosterVolume> streamVolumes(RosterNode node) {
        return node.volumeIndexes().intStream().mapToObj(this::getVolume);
    }

    /** Returns whether a volume of the node meets {@code condition}. A stream is too slow for a pass over all nodes. */
    public boolean hasVolume(RosterNode node, Predicate<RosterVolume> condition) {
        IntList volumeIndexes = node.volumeIndexes();
        for (int position = 0; position < volumeIndexes.size(); position++) {
            if (condition.test(volumes[volumeIndexes.getInt(position)])) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the loss of each of the node's volumes outside {@code volumeIds} is journaled. */
    public boolean areOtherVolumesLost(int nodeIndex, List<String> volumeIds) {
        return !hasVolume(getNode(nodeIndex), volume -> !volume.isLost() && !volumeIds.contains(volume.id()));
    }

    public @Nullable RosterVolume findVolume(RosterNode node, String volumeId) {
        return streamVolumes(node)
                .filter(volume -> volume.id().equals(volumeId))
                .findAny()
                .orElse(null);
    }

    /** Returns whether {@code node} has the address and every volume of {@code heartbeat}. */
    boolean hasAddressAndVolumes(RosterNode node, Heartbeat heartbeat) {
        return hasAddress(node, heartbeat)
                && heartbeat.getVolumesList().stream()
                        .allMatch(volume -> findVolume(node, volume.getVolumeId()) != null);
    }

    /**
     * Returns the volumes that new ones in {@code heartbeat} have replaced, and that are not lost yet. While a directory is missing or
     * empty, it may be the mount point of any of them.
     */
    IntList findReplacedVolumes(Heartbeat heartbeat) {
        RosterNode node = findNode(heartbeat.getNodeName());
        List<String> volumeIds = heartbeat.getVolumesList().stream()
                .map(VolumeStatus::getVolumeId)
                .toList();
        if (node == null
                || !heartbeat.getListsAllDirectories()
                || volumeIds.stream()
                        .allMatch(volumeId -> findVolume(node, volumeId) != null || isKnownVolume(volumeId))) {
            return IntList.of();
        }
        return IntArrayList.toList(streamVolumes(node)
                .filter(volume -> !volume.isLost() && !volumeIds.contains(volume.id()))
                .mapToInt(RosterVolume::index));
    }

    /** A disk that another node has had is moved, not new, and the missing one may be on its way there. */
    private boolean isKnownVolume(String volumeId) {
        return Arrays.stream(volumes).anyMatch(volume -> volume.id().equals(volumeId));
    }

    /** Returns the node whose name {@code heartbeat} has, if that node is pinned to another address. */
    @Nullable
    RosterNode findDisplacedNode(Heartbeat heartbeat) {
        RosterNode node = findNode(heartbeat.getNodeName());
        boolean pinned = node != null && (node.addressPinned() || locallyPinnedNames.contains(node.name()));
        return node != null && pinned && !hasAddress(node, heartbeat) ? node : null;
    }

    /** Pins the sender's node without a record, if {@code heartbeat} has its address. Thread-safe. */
    void pinConfirmedAddress(Heartbeat heartbeat) {
        RosterNode node = findNode(heartbeat.getNodeName());
        if (node != null && hasAddress(node, heartbeat)) {
            locallyPinnedNames.add(node.name());
        }
    }

    /** Pins each absent or lost node without a record, because it cannot confirm its address to this server. */
    public void pinAbsentNodes() {
        getNodes().stream()
                .filter(node -> isAbsent(node.index()) || isLost(node.index()))
                .forEach(node -> locallyPinnedNames.add(node.name()));
    }

    private static boolean hasAddress(RosterNode node, Heartbeat heartbeat) {
        return node.address().equals(new NodeAddress(heartbeat.getHost(), heartbeat.getPort()));
    }

    /** Returns whether every volume of the node is declared lost. */
    public boolean isLost(int nodeIndex) {
        return !hasVolume(nodes[nodeIndex], volume -> !volume.isLost());
    }

    /** Returns whether every volume of the node is absent or lost, and at least one is not lost. */
    public boolean isAbsent(int nodeIndex) {
        return !isLost(nodeIndex) && !hasVolume(nodes[nodeIndex], volume -> volume.presence() == Presence.PRESENT);
    }

    /** Returns the edit that changes these nodes' state. {@code maintenanceEndMillis} is a wall time, or 0. */
    public RosterEdit createServiceStateEdit(
            List<RosterNode> changedNodes, ServiceState state, long maintenanceEndMillis) {
        return RosterEdit.newBuilder()
                .setServiceState(ServiceStateChange.newBuilder()
                        .addAllNodeIndexes(
                                changedNodes.stream().map(RosterNode::index).toList())
                        .setState(state)
                        .setMaintenanceEndMillis(maintenanceEndMillis))
                .build();
    }

    /** Returns the edit that ends these nodes' maintenance. Their absences so far no longer count. */
    public RosterEdit createMaintenanceEndEdit(List<RosterNode> changedNodes) {
        RosterEdit.Builder edit = createServiceStateEdit(changedNodes, ServiceState.IN_SERVICE, 0).toBuilder();
        edit.getServiceStateBuilder().setRestartsAbsences(true);
        return edit.build();
    }

    /** Lets {@code undoLog} revert an edit that changes only the clock and which volumes are absent or failed. */
    public void saveAbsencesForUndo(UndoLog undoLog) {
        RosterVolume[] oldVolumes = volumes;
        long oldClockMillis = clockMillis;
        undoLog.addAction(() -> {
            volumes = oldVolumes;
            clockMillis = oldClockMillis;
            listeners.forEach(RosterListener::onRosterChanged);
        });
    }

    public void apply(RosterEdit edit) {
        clockMillis = Math.max(clockMillis, edit.getClockMillis());
        switch (edit.getChangeCase()) {
            case NAMESPACE_ID -> namespaceId = edit.getNamespaceId();
            case REGISTRATION -> registerNode(edit.getRegistration());
            case ABSENT ->
                setPresence(edit.getAbsent(), Presence.ABSENT, volume -> volume.presence() == Presence.PRESENT);
            case CORRELATED -> setPresence(edit.getCorrelated(), Presence.ABSENT_CORRELATED, RosterVolume::isAbsent);
            case LOST ->
                setPresence(edit.getLost(), Presence.LOST, volume -> !volume.isLost())
                        .forEach(volume -> listeners.forEach(listener -> listener.onVolumeLost(volume)));
            case RETURNED -> setPresence(edit.getReturned(), Presence.PRESENT, _ -> true);
            case RETURNED_UNCOUNTED -> markReturnedUncounted(edit.getReturnedUncounted());
            case FAILED -> markFailed(edit.getFailed());
            case SERVICE_STATE -> setServiceState(edit.getServiceState());
            case COPY_TARGETS -> {
                listeners.forEach(listener -> listener.onCopyTargetsChanged(edit.getCopyTargets()));
                return;
            }
            case HOLDER_DIGESTS -> {
                listeners.forEach(listener -> listener.onHolderDigestsChanged(edit.getHolderDigests()));
                return;
            }
            case REPLICA_BOUNDS -> {
                listeners.forEach(listener -> listener.onReplicaBoundsChanged(edit.getReplicaBounds()));
                return;
            }
            case CHANGE_NOT_SET -> {
                return;
            }
        }
        listeners.forEach(RosterListener::onRosterChanged);
    }

    /** Records that a restore has discarded records, which can have added any volume to any block's holder digest. */
    public void markVolumesRestored() {
        volumes = Arrays.stream(volumes)
                .map(volume -> new RosterVolume(
                        volume.index(),
                        volume.id(),
                        volume.nodeIndex(),
                        volume.presence(),
                        volume.absenceStartMillis(),
                        volume.failed(),
                        true))
                .toArray(RosterVolume[]::new);
        listeners.forEach(RosterListener::onVolumesRestored);
        listeners.forEach(RosterListener::onRosterChanged);
    }

    @Override
    public String getName() {
        return "roster";
    }

    @Override
    public ByteString saveSection() {
        return captureSection().get();
    }

    @Override
    public Supplier<ByteString> captureSection() {
        RosterSection.Builder section =
                RosterSection.newBuilder().setNamespaceId(namespaceId).setClockMillis(clockMillis);
        RosterNode[] capturedNodes = nodes;
        RosterVolume[] capturedVolumes = volumes;
        return () -> encodeSection(section, capturedNodes, capturedVolumes);
    }

    private static ByteString encodeSection(RosterSection.Builder section, RosterNode[] nodes, RosterVolume[] volumes) {
        for (RosterNode node : nodes) {
            section.addNodes(RosterSection.Node.newBuilder()
                    .setName(node.name())
                    .setRack(node.rack())
                    .setHost(node.address().host())
                    .setPort(node.address().port())
                    .setAddressPinned(node.addressPinned())
                    .setState(node.serviceState())
                    .setMaintenanceEndMillis(node.maintenanceEndMillis())
                    .setMaintenanceEndClockMillis(node.maintenanceEndClockMillis()));
        }
        for (RosterVolume volume : volumes) {
            section.addVolumes(RosterSection.Volume.newBuilder()
                    .setId(volume.id())
                    .setNodeIndex(volume.nodeIndex())
                    .setPresence(volume.presence().ordinal())
                    .setAbsenceStartMillis(volume.absenceStartMillis())
                    .setFailed(volume.failed())
                    .setRestored(volume.restored()));
        }
        return section.build().toByteString();
    }

    @Override
    public void loadSection(ByteString bytes) throws InvalidProtocolBufferException {
        RosterSection section = RosterSection.parseFrom(bytes);
        List<IntArrayList> volumeIndexesByNode = Stream.generate(IntArrayList::new)
                .limit(section.getNodesCount())
                .toList();
        RosterVolume[] loadedVolumes = new RosterVolume[section.getVolumesCount()];
        Presence[] presences = Presence.values();
        for (int index = 0; index < loadedVolumes.length; index++) {
            RosterSection.Volume volume = section.getVolumes(index);
            volumeIndexesByNode.get(volume.getNodeIndex()).add(index);
            loadedVolumes[index] = new RosterVolume(
                    index,
                    volume.getId(),
                    volume.getNodeIndex(),
                    presences[volume.getPresence()],
                    volume.getAbsenceStartMillis(),
                    volume.getFailed(),
                    volume.getRestored());
        }
        RosterNode[] loadedNodes = new RosterNode[section.getNodesCount()];
        for (int index = 0; index < loadedNodes.length; index++) {
            RosterSection.Node node = section.getNodes(index);
            loadedNodes[index] = new RosterNode(
                    index,
                    node.getName(),
                    node.getRack(),
                    assignRackIndex(node.getRack()),
                    new NodeAddress(node.getHost(), node.getPort()),
                    node.getAddressPinned(),
                    node.getState(),
                    node.getMaintenanceEndMillis(),
                    node.getMaintenanceEndClockMillis(),
                    new IntImmutableList(volumeIndexesByNode.get(index)));
        }
        namespaceId = section.getNamespaceId();
        clockMillis = section.getClockMillis();
        extendVolumes(loadedVolumes);
        nodes = loadedNodes;
        for (RosterNode node : loadedNodes) {
            nodeIndexesByName.put(node.name(), node.index());
        }
        listeners.forEach(RosterListener::onRosterChanged);
    }

    private void registerNode(NodeRegistration registration) {
        RosterNode previous = findNode(registration.getName());
        int nodeIndex = previous == null ? nodes.length : previous.index();
        List<String> newVolumeIds = registration.getVolumeIdsList().stream()
                .distinct()
                .filter(volumeId -> previous == null || findVolume(previous, volumeId) == null)
                .toList();
        IntList volumeIndexes = new IntArrayList(previous == null ? IntList.of() : previous.volumeIndexes());
        int volumeIndex = volumes.length;
        RosterVolume[] newVolumes = Arrays.copyOf(volumes, volumeIndex + newVolumeIds.size());
        for (String volumeId : newVolumeIds) {
            newVolumes[volumeIndex] =
                    new RosterVolume(volumeIndex, volumeId, nodeIndex, Presence.PRESENT, 0, false, false);
            volumeIndexes.add(volumeIndex++);
        }
        RosterNode node = new RosterNode(
                nodeIndex,
                registration.getName(),
                registration.getRack(),
                assignRackIndex(registration.getRack()),
                new NodeAddress(registration.getHost(), registration.getPort()),
                registration.getPinsAddress(),
                previous == null ? ServiceState.IN_SERVICE : previous.serviceState(),
                previous == null ? 0 : previous.maintenanceEndMillis(),
                previous == null ? 0 : previous.maintenanceEndClockMillis(),
                new IntImmutableList(volumeIndexes));
        RosterNode[] newNodes = Arrays.copyOf(nodes, Math.max(nodes.length, nodeIndex + 1));
        newNodes[nodeIndex] = node;
        // In this order, a reader that finds the name also finds the node and its volumes.
        extendVolumes(newVolumes);
        nodes = newNodes;
        nodeIndexesByName.put(node.name(), nodeIndex);
        listeners.forEach(listener -> listener.onNodeRegistered(node));
    }

    /** Installs {@code newVolumes}, which starts with the current volumes. A volume never changes its node. */
    private void extendVolumes(RosterVolume[] newVolumes) {
        int[] nodeIndexes = Arrays.copyOf(nodeIndexesByVolume, newVolumes.length);
        for (int index = nodeIndexesByVolume.length; index < newVolumes.length; index++) {
            nodeIndexes[index] = newVolumes[index].nodeIndex();
        }
        nodeIndexesByVolume = nodeIndexes;
        volumes = newVolumes;
    }

    /** Changes the volumes that are {@code eligible}, and returns them. */
    private List<RosterVolume> setPresence(VolumeSet volumeSet, Presence presence, Predicate<RosterVolume> eligible) {
        List<RosterVolume> changedVolumes = volumeSet.getVolumeIndexesList().stream()
                .map(this::getVolume)
                .filter(eligible)
                .map(volume -> new RosterVolume(
                        volume.index(),
                        volume.id(),
                        volume.nodeIndex(),
                        presence,
                        presence == Presence.ABSENT ? clockMillis : volume.absenceStartMillis(),
                        volume.failed() && presence != Presence.PRESENT,
                        volume.restored() && presence != Presence.PRESENT))
                .toList();
        RosterVolume[] newVolumes = volumes.clone();
        changedVolumes.forEach(volume -> newVolumes[volume.index()] = volume);
        volumes = newVolumes;
        return changedVolumes;
    }

    private void markReturnedUncounted(VolumeSet volumeSet) {
        RosterVolume[] newVolumes = volumes.clone();
        for (int index : volumeSet.getVolumeIndexesList()) {
            RosterVolume volume = volumes[index];
            newVolumes[index] = new RosterVolume(
                    index, volume.id(), volume.nodeIndex(), Presence.PRESENT, volume.absenceStartMillis(), false, true);
        }
        volumes = newVolumes;
    }

    private void markFailed(VolumeSet volumeSet) {
        RosterVolume[] newVolumes = volumes.clone();
        for (int index : volumeSet.getVolumeIndexesList()) {
            RosterVolume volume = volumes[index];
            newVolumes[index] = new RosterVolume(
                    index,
                    volume.id(),
                    volume.nodeIndex(),
                    volume.presence(),
                    volume.absenceStartMillis(),
                    true,
                    volume.restored());
        }
        volumes = newVolumes;
    }

    private void setServiceState(ServiceStateChange change) {
        if (change.getState() == ServiceState.UNRECOGNIZED) {
            throw new IllegalArgumentException("service state " + change.getStateValue() + " is unknown");
        }
        RosterNode[] newNodes = nodes.clone();
        VolumeSet.Builder restartedVolumes = VolumeSet.newBuilder();
        for (int nodeIndex : change.getNodeIndexesList()) {
            RosterNode node = newNodes[nodeIndex];
            newNodes[nodeIndex] = new RosterNode(
                    nodeIndex,
                    node.name(),
                    node.rack(),
                    node.rackIndex(),
                    node.address(),
                    node.addressPinned(),
                    change.getState(),
                    change.getMaintenanceEndMillis(),
                    change.getMaintenanceEndClockMillis(),
                    node.volumeIndexes());
            if (change.getRestartsAbsences() && node.serviceState() == ServiceState.MAINTENANCE) {
                restartedVolumes.addAllVolumeIndexes(node.volumeIndexes());
            }
        }
        nodes = newNodes;
        setPresence(restartedVolumes.build(), Presence.ABSENT, RosterVolume::isAbsent);
    }

    private int assignRackIndex(String rack) {
        rackIndexesByName.putIfAbsent(rack, rackIndexesByName.size());
        rackCount = rackIndexesByName.size();
        return rackIndexesByName.getOrDefault(rack, 0);
    }
}
