package org.keelfs.metadata.safemode;

import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.proto.ManualSafeModeChange;

/**
 * Each condition that holds a server in safe mode.
 *
 * @param expectedBlockCount the closed blocks that no operator has declared lost
 * @param requiredBlockCount how many of them must be covered
 * @param remainingGracePeriod all of it before the threshold is reached
 * @param manualEntry the operator's decision to enter, if it stands
 * @param rollbackEvidence why the metadata seems older than the storage nodes' data, if it does
 * @param restoring whether an accepted restore is still returning replicas from the trash, or closing files
 * @param foreignNodeCount the storage nodes of another namespace, if they hold this one in safe mode; otherwise 0
 */
public record SafeModeStatus(
        StartupPhase startupPhase,
        long coveredBlockCount,
        long expectedBlockCount,
        long requiredBlockCount,
        Duration remainingGracePeriod,
        @Nullable ManualSafeModeChange manualEntry,
        @Nullable String rollbackEvidence,
        boolean restoring,
        int foreignNodeCount) {

    /** The phases that a process passes through once, in order. */
    public enum StartupPhase {
        /** Loading the checkpoint or replaying the log. */
        LOADING,
        AWAITING_REPORTS,
        GRACE_PERIOD,
        FINISHED
    }

    public boolean isOn() {
        return startupPhase != StartupPhase.FINISHED || restoring || needsOperator();
    }

    /** Returns whether safe mode lasts until an operator acts. */
    public boolean needsOperator() {
        return manualEntry != null || rollbackEvidence != null || foreignNodeCount > 0;
    }

    /** Returns whether a new namespace waits for its first storage node. Without blocks, nothing else holds this phase. */
    public boolean isAwaitingFirstNode() {
        return startupPhase == StartupPhase.AWAITING_REPORTS && expectedBlockCount == 0;
    }

    /** Returns the fraction of expected blocks that have a current replica, which is 1 if there are none. */
    public double getCoverage() {
        return expectedBlockCount == 0 ? 1 : (double) coveredBlockCount / expectedBlockCount;
    }

    /** Returns a sentence for clients and operators. */
    public String describe() {
        if (rollbackEvidence != null) {
            return "Safe mode is on until an operator decides, because the metadata was rolled back: "
                    + rollbackEvidence + ".";
        }
        if (manualEntry != null) {
            return "Safe mode is on until an operator leaves it. It was entered by " + manualEntry.getUser()
                    + (manualEntry.getReason().isEmpty() ? "." : ": " + manualEntry.getReason());
        }
        if (foreignNodeCount > 0) {
            return "Safe mode is on until an operator decides, because this namespace is newly formatted and "
                    + foreignNodeCount + " storage nodes hold another.";
        }
        if (restoring) {
            return "Safe mode is on while the replicas of the restored metadata return from the storage nodes' trash.";
        }
        if (isAwaitingFirstNode()) {
            return "Safe mode is on until the first storage node registers with this new namespace, or an operator leaves it.";
        }
        return switch (startupPhase) {
            case LOADING -> "Safe mode is on while the namespace is loaded.";
            case AWAITING_REPORTS, GRACE_PERIOD ->
                String.format(
                        Locale.ROOT,
                        "Safe mode is on: %d of %d blocks are reported, %d are required, and %d ms of the grace period remain.",
                        coveredBlockCount,
                        expectedBlockCount,
                        requiredBlockCount,
                        remainingGracePeriod.toMillis());
            case FINISHED -> "Safe mode is off.";
        };
    }
}
