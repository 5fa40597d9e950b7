package org.keelfs.metadata.table;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Counts the accesses of one thread to all {@link RowTable}s, so that a loop can end after a bounded amount of work, whatever each of its
 * items costs (I14). Budgets nest. The count differs between releases, so the effect of a record must not depend on it.
 */
public final class RowBudget implements AutoCloseable {
    /** For one slice of a call that is resumed. */
    private static final long SLICE_ACCESS_COUNT = 1 << 15;

    /** For a reply that can end early, at the price of another call. */
    private static final long PAGE_ACCESS_COUNT = 1 << 18;

    private static final ThreadLocal<@Nullable RowBudget> INNERMOST = new ThreadLocal<>();

    /** While it is 0, an access costs one branch. A plain read suffices, because a thread sees its own increment. */
    private static final AtomicInteger OPEN_COUNT = new AtomicInteger();

    private final @Nullable RowBudget outer = INNERMOST.get();
    private final long maxAccessCount;
    private long accessCount;

    private RowBudget(long maxAccessCount) {
        this.maxAccessCount = maxAccessCount;
    }

    public static RowBudget openSlice() {
        return open(SLICE_ACCESS_COUNT);
    }

    public static RowBudget openPage() {
        return open(PAGE_ACCESS_COUNT);
    }

    /** Starts counting on this thread, which must close the budget. */
    public static RowBudget open(long maxAccessCount) {
        RowBudget budget = new RowBudget(maxAccessCount);
        INNERMOST.set(budget);
        OPEN_COUNT.incrementAndGet();
        return budget;
    }

    public boolean isExhausted() {
        return accessCount >= maxAccessCount;
    }

    public long getAccessCount() {
        return accessCount;
    }

    @Override
    public void close() {
        OPEN_COUNT.decrementAndGet();
        INNERMOST.set(outer);
        if (outer != null) {
            outer.accessCount += accessCount;
        }
    }

    /** Counts one access, and another for each full line of {@code byteCount}. */
    static void chargeAccess(long byteCount) {
        if (OPEN_COUNT.getPlain() != 0) {
            chargeInnermost(byteCount);
        }
    }

    private static void chargeInnermost(long byteCount) {
        RowBudget budget = INNERMOST.get();
        if (budget != null) {
            budget.accessCount += 1 + byteCount / RowTable.LINE_BYTES;
        }
    }
}
