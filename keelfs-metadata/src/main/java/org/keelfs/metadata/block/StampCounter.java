package org.keelfs.metadata.block;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Issues generation stamps, whose bits above 48 are the incarnation. Each accepted restore of old metadata starts a new
 * incarnation, so the stamps of the discarded history are never issued again and stay recognizable. The apply thread
 * writes; any thread reads.
 */
public final class StampCounter {
    public static final int MAX_INCARNATION = 127;

    private static final int INCARNATION_SHIFT = 48;

    /** For each earlier incarnation, its last valid stamp. */
    private volatile long[] finalStamps = {};

    private volatile long lastStamp;
    private volatile boolean historyDiscarded;

    /** In each earlier incarnation, only the issued stamps continue this history. */
    private volatile int firstContinuedIncarnation;

    StampCounter() {}

    /** Returns the incarnation of {@code stamp}, which exceeds {@link #MAX_INCARNATION} if no server can issue it. */
    public static int getIncarnation(long stamp) {
        return (int) (stamp >>> INCARNATION_SHIFT);
    }

    public int getIncarnation() {
        return getIncarnation(lastStamp);
    }

    public long getLastStamp() {
        return lastStamp;
    }

    /** Returns a value above every stamp of an earlier incarnation, and below every stamp of this one. */
    public long getIncarnationStart() {
        return (long) getIncarnation() << INCARNATION_SHIFT;
    }

    /** Returns whether {@code stamp} is of an earlier incarnation, and an operator has since given up the other backups. */
    public boolean isDiscarded(long stamp) {
        // The flag is cleared before the incarnation rises, so it is read last.
        return getIncarnation(stamp) < getIncarnation() && historyDiscarded;
    }

    /** Makes {@link #isDiscarded} true until the next incarnation. Called while an edit record is applied. */
    public void discardHistory() {
        historyDiscarded = true;
    }

    public boolean isHistoryDiscarded() {
        return historyDiscarded;
    }

    /** Returns whether a record that this server has applied issued {@code stamp}. */
    public boolean isIssued(long stamp) {
        long currentLastStamp = lastStamp;
        long[] currentFinalStamps = finalStamps;
        int incarnation = getIncarnation(stamp);
        return stamp > 0
                && stamp
                        <= (incarnation < currentFinalStamps.length
                                ? currentFinalStamps[incarnation]
                                : currentLastStamp);
    }

    /**
     * Returns whether {@code stamp} is of an incarnation that this history has ended. Such a stamp was issued in this
     * history, or in a discarded continuation of it. A skipped incarnation may have started from any other backup.
     */
    public boolean isOfEndedIncarnation(long stamp) {
        long[] currentFinalStamps = finalStamps;
        int incarnation = getIncarnation(stamp);
        return incarnation < currentFinalStamps.length
                && getIncarnation(currentFinalStamps[incarnation]) == incarnation;
    }

    /**
     * Returns whether {@code stamp} is of the current or an ended incarnation. Before feature version 4, any other incarnation can have
     * appended other bytes to a shorter version of a block.
     */
    public boolean continuesThisHistory(long stamp) {
        return getIncarnation(stamp) < firstContinuedIncarnation
                ? isIssued(stamp)
                : getIncarnation(stamp) == getIncarnation() || isOfEndedIncarnation(stamp);
    }

    /**
     * Before feature version 3, an append after a restore could keep its block's stamp, so a discarded replica with a later stamp can
     * have other bytes. This makes {@link #continuesThisHistory} false for those stamps. Called when feature version 4 starts.
     *
     * @param lastRestoreAtVersion3 whether the current incarnation began at feature version 3; that of earlier ones is not recorded
     */
    public void excludeDivergentIncarnations(boolean lastRestoreAtVersion3) {
        firstContinuedIncarnation = lastRestoreAtVersion3
                ? getIncarnation(Arrays.stream(finalStamps).max().orElse(0))
                : getIncarnation();
    }

    int getFirstContinuedIncarnation() {
        return firstContinuedIncarnation;
    }

    void setFirstContinuedIncarnation(int incarnation) {
        firstContinuedIncarnation = incarnation;
    }

    /** Ends the current incarnation at its last stamp. */
    void startIncarnation(int incarnation) {
        if (incarnation <= getIncarnation() || incarnation > MAX_INCARNATION) {
            throw new IllegalArgumentException("incarnation must be from " + (getIncarnation() + 1) + " to "
                    + MAX_INCARNATION + ", got " + incarnation);
        }
        historyDiscarded = false;
        long[] newFinalStamps = Arrays.copyOf(finalStamps, incarnation);
        newFinalStamps[getIncarnation()] = lastStamp;
        finalStamps = newFinalStamps;
        lastStamp = (long) incarnation << INCARNATION_SHIFT;
    }

    long issueStamp() {
        long stamp = lastStamp + 1;
        lastStamp = stamp;
        return stamp;
    }

    /** Takes back the stamps after {@code stamp}, whose records have not committed. */
    void restoreLastStamp(long stamp) {
        lastStamp = stamp;
    }

    List<Long> save() {
        return LongStream.concat(Arrays.stream(finalStamps), LongStream.of(lastStamp))
                .boxed()
                .toList();
    }

    void load(List<Long> lastStamps) {
        finalStamps = lastStamps.stream()
                .limit(lastStamps.size() - 1L)
                .mapToLong(Long::longValue)
                .toArray();
        lastStamp = lastStamps.getLast();
    }
}
