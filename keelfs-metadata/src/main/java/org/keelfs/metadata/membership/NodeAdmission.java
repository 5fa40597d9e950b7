package org.keelfs.metadata.membership;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.report.proto.Heartbeat;
import org.keelfs.core.report.proto.VolumeHealth;
import org.keelfs.core.report.proto.VolumeStatus;
import org.keelfs.core.runtime.Clock;

/**
 * Admits one process for each node name, address and volume id. Of two that claim the same one, the process that the
 * roster describes has priority, and then the older one. A claim lasts until its process is silent. A process at
 * another address than its node's pinned one waits for an operator, because it may run on an old copy of the volumes
 * of a node that is only silent (invariant I2). Used on the heartbeat thread only.
 */
final class NodeAdmission {
    /**
     * @param permanent whether the process must stay refused after its rival has stopped
     * @param movedProcess the heartbeat of a process that only its address keeps from being admitted
     */
    record Refusal(
            String reason, boolean permanent, @Nullable Heartbeat movedProcess) {
        Refusal(String reason, boolean permanent) {
            this(reason, permanent, null);
        }
    }

    private record Identifier(String kind, String value) {}

    private static final String VOLUME_KIND = "volume id";

    /** The identifiers that one connection's heartbeats use. */
    static final class Claim {
        /** For each claim with a common identifier, its latest sequence when the conflict was found. */
        private final Map<Claim, Long> conflictSequences = new LinkedHashMap<>();

        private List<Identifier> identifiers = List.of();
        private Heartbeat heartbeat = Heartbeat.getDefaultInstance();
        private long receivedNanos;
        private long processStartNanos = Long.MAX_VALUE;
        private boolean closed;

        /** The listening time of the latest refusal. */
        long refusedNanos;
    }

    private final Clock clock;
    private final Roster roster;
    private final Liveness liveness;
    private final Map<Identifier, List<Claim>> claimsByIdentifier = new HashMap<>();
    private final Set<Claim> claims = new LinkedHashSet<>();

    NodeAdmission(Clock clock, Roster roster, Liveness liveness) {
        this.clock = clock;
        this.roster = roster;
        this.liveness = liveness;
    }

    /** Records the latest heartbeat of {@code claim}, and returns null if its process is admitted. */
    @Nullable
    Refusal checkHeartbeat(Claim claim, Heartbeat heartbeat) {
        if (!heartbeat.getPermanentRefusal().isEmpty()) {
            removeClaim(claim);
            return new Refusal(heartbeat.getPermanentRefusal(), true);
        }
        boolean changed = claim.identifiers.isEmpty() || !hasSameRegistration(claim.heartbeat, heartbeat);
        claim.heartbeat = heartbeat;
        claim.receivedNanos = liveness.getListeningNanos();
        claim.processStartNanos = Math.min(
                claim.processStartNanos, clock.nowNanos() - TimeUnit.MILLISECONDS.toNanos(heartbeat.getUptimeMillis()));
        if (changed) {
            removeClaim(claim);
            addClaim(claim);
        }
        for (Map.Entry<Claim, Long> conflict : claim.conflictSequences.entrySet()) {
            Refusal refusal = resolveConflict(claim, conflict.getKey(), conflict.getValue());
            if (refusal != null) {
                return refusal;
            }
        }
        RosterNode displaced = roster.findDisplacedNode(heartbeat);
        if (displaced == null) {
            return null;
        }
        String reason =
                "the process at %s has the name of node '%s' at %s, and may be an old copy; if the node has moved, run 'keelfs admin accept-move %s'"
                        .formatted(formatAddress(heartbeat), displaced.name(), displaced.address(), displaced.name());
        return new Refusal(reason, false, heartbeat);
    }

    void closeClaim(Claim claim) {
        claim.closed = true;
    }

    void removeSilentClaims() {
        long oldestNanos =
                liveness.getListeningNanos() - liveness.getSilenceTimeout().toNanos();
        claims.stream()
                .filter(claim -> claim.receivedNanos <= oldestNanos)
                .toList()
                .forEach(this::removeClaim);
    }

    /** Returns whether two heartbeats of one node agree in the namespace, rack, address and volumes. */
    static boolean hasSameRegistration(Heartbeat first, Heartbeat second) {
        boolean same = first.getNamespaceId() == second.getNamespaceId()
                && first.getRack().equals(second.getRack())
                && hasSameAddress(first, second)
                && first.getVolumesCount() == second.getVolumesCount();
        for (int index = 0; same && index < first.getVolumesCount(); index++) {
            VolumeStatus volume = first.getVolumes(index);
            VolumeStatus other = second.getVolumes(index);
            same = volume.getVolumeId().equals(other.getVolumeId())
                    && volume.getHealthValue() == other.getHealthValue();
        }
        return same;
    }

    private @Nullable Refusal resolveConflict(Claim claim, Claim rival, long conflictSequence) {
        Heartbeat ours = claim.heartbeat;
        Heartbeat theirs = rival.heartbeat;
        int comparison = Integer.compare(getPriority(ours), getPriority(theirs));
        if (comparison == 0 ? claim.processStartNanos < rival.processStartNanos : comparison > 0) {
            return null;
        }
        Identifier shared = claim.identifiers.stream()
                .filter(rival.identifiers::contains)
                .findFirst()
                .orElseThrow();
        String reason = "the %s '%s' of the process at %s is in use by node '%s' at %s"
                .formatted(
                        shared.kind(),
                        shared.value(),
                        formatAddress(ours),
                        theirs.getNodeName(),
                        formatAddress(theirs));
        if (!ours.getNodeName().equals(theirs.getNodeName())) {
            // Version 0.1 registered cloned volumes, and both nodes may since have stored blocks on theirs.
            RosterNode node = roster.findNode(ours.getNodeName());
            boolean admitted = shared.kind().equals(VOLUME_KIND)
                    ? node != null && roster.findVolume(node, shared.value()) != null
                    : rival.closed;
            return admitted ? null : new Refusal(reason + "; give each node its own address and volumes", false);
        }
        // The rival has received a reply that was sent after this process had started, so it is not a predecessor.
        boolean concurrent =
                ours.getSessionId() != theirs.getSessionId() && theirs.getAcknowledgedSequence() > conflictSequence;
        if (concurrent) {
            return new Refusal(
                    reason + "; stop this duplicate, or restart it with its own name and empty volumes", true);
        }
        return hasSameAddress(ours, theirs)
                ? null
                : new Refusal(reason + "; a node can move only once its old address is silent", false);
    }

    /** Returns 1 for a process that the roster describes, -1 for one that waits for an operator, and otherwise 0. */
    private int getPriority(Heartbeat heartbeat) {
        if (roster.findDisplacedNode(heartbeat) != null) {
            return -1;
        }
        RosterNode node = roster.findNode(heartbeat.getNodeName());
        return node != null && roster.hasAddressAndVolumes(node, heartbeat) ? 1 : 0;
    }

    private void addClaim(Claim claim) {
        claims.add(claim);
        claim.identifiers = listIdentifiers(claim.heartbeat);
        for (Identifier identifier : claim.identifiers) {
            List<Claim> rivals = claimsByIdentifier.computeIfAbsent(identifier, _ -> new ArrayList<>(1));
            for (Claim rival : rivals) {
                claim.conflictSequences.put(rival, rival.heartbeat.getSequence());
                rival.conflictSequences.put(claim, claim.heartbeat.getSequence());
            }
            rivals.add(claim);
        }
    }

    private void removeClaim(Claim claim) {
        for (Identifier identifier : claim.identifiers) {
            claimsByIdentifier.computeIfPresent(
                    identifier, (_, rivals) -> rivals.remove(claim) && rivals.isEmpty() ? null : rivals);
        }
        claim.conflictSequences.keySet().forEach(rival -> rival.conflictSequences.remove(claim));
        claim.conflictSequences.clear();
        claim.identifiers = List.of();
        claims.remove(claim);
    }

    /** A failed volume is left out, because its disk may have moved to another node. */
    private static List<Identifier> listIdentifiers(Heartbeat heartbeat) {
        Set<Identifier> identifiers = new LinkedHashSet<>();
        identifiers.add(new Identifier("name", heartbeat.getNodeName()));
        identifiers.add(new Identifier("address", formatAddress(heartbeat)));
        for (VolumeStatus volume : heartbeat.getVolumesList()) {
            if (volume.getHealth() != VolumeHealth.VOLUME_HEALTH_FAILED) {
                identifiers.add(new Identifier(VOLUME_KIND, volume.getVolumeId()));
            }
        }
        return List.copyOf(identifiers);
    }

    private static boolean hasSameAddress(Heartbeat first, Heartbeat second) {
        return first.getHost().equalsIgnoreCase(second.getHost()) && first.getPort() == second.getPort();
    }

    private static String formatAddress(Heartbeat heartbeat) {
        return heartbeat.getHost().toLowerCase(Locale.ROOT) + ":" + heartbeat.getPort();
    }
}
