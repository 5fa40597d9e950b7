package org.keelfs.journal.node;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.keelfs.core.member.Members;
import org.keelfs.journal.proto.Heartbeat;
import org.keelfs.journal.proto.NodeReport;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.proto.Watermark;
import org.keelfs.journal.protocol.Directories;
import org.keelfs.journal.protocol.JournalIdentities;
import org.keelfs.journal.protocol.Positions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects one complete {@link Watermark} from each metadata server after this node has started. Together they bound what
 * an old disk can have forgotten and some other node never had (invariant I11). Confined to one event loop.
 */
final class WatermarkCollector {
    private static final Logger LOG = LoggerFactory.getLogger(WatermarkCollector.class);

    private final LogReplica replica;

    private final BitSet awaitedServers = new BitSet();

    /** For each server that is not awaited, the directory that its watermark came from. */
    private final Map<Integer, Long> directoryIdsByServer = new HashMap<>();

    private final Watermark.Builder highestWatermark = Watermark.newBuilder();
    private Members members;
    private Position watermarkPosition = Positions.ORIGIN;
    private long watermarkEpoch;
    private boolean waived;
    private boolean electionWaived;

    WatermarkCollector(LogReplica replica, Members members) {
        this.replica = replica;
        this.members = members;
        members.servers().addresses().keySet().forEach(awaitedServers::set);
    }

    /** Only a watermark from after a server's removal covers what that server has committed. */
    void onMembersChanged(Members newMembers) {
        members = newMembers;
        directoryIdsByServer.clear();
        awaitedServers.clear();
        members.servers().addresses().keySet().forEach(awaitedServers::set);
    }

    void onHeartbeat(Heartbeat heartbeat) {
        discardSupersededWatermarks();
        Watermark watermark = heartbeat.getWatermark();
        int serverIndex = heartbeat.getServerIndex();
        boolean sameJournal = watermark.getIdentity().equals(JournalIdentities.toStoredForm(replica.getIdentity()));
        if (sameJournal) {
            highestWatermark
                    .setEpoch(Math.max(highestWatermark.getEpoch(), watermark.getEpoch()))
                    .setPosition(Positions.max(highestWatermark.getPosition(), watermark.getPosition()));
        }
        boolean namesThisProcess = watermark.getNodeProcessIdsCount() == 0
                || watermark.getNodeProcessIdsList().contains(replica.getProcessId());
        // Under a later membership, an unknown server can have committed, or this node can have been one of only two.
        boolean sameMembers = heartbeat.getMarks().getMembership().getVersion() == members.getVersion()
                && watermark.getMembershipVersion() <= members.getVersion();
        if (watermark.getComplete()
                && sameMembers
                && sameJournal
                && namesThisProcess
                && !Directories.isServerSuperseded(replica.getDirectories(), serverIndex, watermark.getDirectoryId())
                && serverIndex >= 0
                && awaitedServers.get(serverIndex)) {
            awaitedServers.clear(serverIndex);
            directoryIdsByServer.put(serverIndex, watermark.getDirectoryId());
            watermarkPosition = Positions.max(watermarkPosition, watermark.getPosition());
            watermarkEpoch = Math.max(watermarkEpoch, watermark.getEpoch());
            replica.promise(watermarkEpoch);
        }
        if (heartbeat.hasWaiver() && !electionWaived) {
            electionWaived = true;
            waived = true;
            LOG.warn(
                    "Trusting this disk without the metadata servers {}, at the request of {}",
                    awaitedServers,
                    heartbeat.getWaiver());
        }
    }

    /** Returns whether any server's watermark counts towards this process's verification. */
    boolean hasAnyWatermark() {
        return awaitedServers.cardinality() < members.servers().addresses().size();
    }

    /** A waiver says nothing about a watermark that is lost later, so a server without one needs a new waiver from now on. */
    void onWriterEstablished() {
        electionWaived = false;
    }

    void completeReport(NodeReport.Builder report) {
        discardSupersededWatermarks();
        report.setTailRemoved(replica.hasRemovedTail() && !waived)
                .setHighestWatermark(highestWatermark)
                .setElectionWaived(electionWaived)
                .setAllWatermarksReceived(awaitedServers.isEmpty());
        // Otherwise a copy could commit unknown to a node that later forms a majority with the original.
        if ((awaitedServers.isEmpty() && !replica.hasMoved()) || waived) {
            report.setWatermark(watermarkPosition).setWatermarkEpoch(watermarkEpoch);
        }
    }

    private void discardSupersededWatermarks() {
        directoryIdsByServer.forEach((serverIndex, directoryId) -> {
            if (Directories.isServerSuperseded(replica.getDirectories(), serverIndex, directoryId)) {
                awaitedServers.set(serverIndex);
            }
        });
    }
}
