package org.keelfs.journal.node;

import java.util.BitSet;
import org.keelfs.journal.proto.Heartbeat;
import org.keelfs.journal.proto.NodeReport;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.proto.Witness;
import org.keelfs.journal.protocol.Positions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects one complete {@link Witness} from each metadata server after this node has started. Together they bound what
 * an old disk can have forgotten and some other node never had (invariant I11). Confined to one event loop.
 */
final class WitnessCollector {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessCollector.class);

    private final LogReplica replica;
    private final BitSet awaitedServers = new BitSet();
    private Position witnessedPosition = Positions.ORIGIN;
    private long witnessedEpoch;
    private boolean waived;

    WitnessCollector(LogReplica replica, int serverCount) {
        this.replica = replica;
        awaitedServers.set(0, serverCount);
    }

    void onHeartbeat(Heartbeat heartbeat) {
        Witness witness = heartbeat.getWitness();
        int serverIndex = heartbeat.getServerIndex();
        if (witness.getComplete() && serverIndex >= 0 && awaitedServers.get(serverIndex)) {
            awaitedServers.clear(serverIndex);
            witnessedPosition = Positions.max(witnessedPosition, witness.getPosition());
            witnessedEpoch = Math.max(witnessedEpoch, witness.getEpoch());
            replica.promise(witnessedEpoch);
        }
        if (heartbeat.hasWaiver() && !waived) {
            waived = true;
            LOG.warn(
                    "Trusting this disk without the metadata servers {}, at the request of {}",
                    awaitedServers,
                    heartbeat.getWaiver());
        }
    }

    void completeReport(NodeReport.Builder report) {
        if (awaitedServers.isEmpty() || waived) {
            report.setWitnessed(witnessedPosition).setWitnessedEpoch(witnessedEpoch);
        }
    }
}
