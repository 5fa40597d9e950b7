package org.keelfs.metadata.namespace;

import com.google.common.hash.Hashing;
import java.lang.invoke.VarHandle;
import java.util.List;
import org.keelfs.metadata.namespace.proto.IssueTokenEdit;
import org.keelfs.metadata.namespace.proto.RenewTokenEdit;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;

/**
 * The delegation tokens that are neither cancelled nor swept, with their expiry. A token's number is its row, and each use of a
 * row has a later issue time than the last, so that no old token becomes valid again. The names are only in the signed token.
 * The apply thread writes, and any thread may call {@link #findExpiry}.
 */
public final class DelegationTokenTable {
    /** The expiry of a token without a row. */
    public static final long ABSENT = 0;

    private static final int MAX_TOKEN_COUNT = 1_000_000;

    /** Owners whose names hash to the same slot share one count. */
    private static final int OWNER_SLOT_COUNT = 1 << 16;

    private static final int ISSUE_MILLIS = 0;
    private static final int EXPIRY_MILLIS = 8;

    /** In a free row, the next free row. */
    private static final int OWNER_SLOT = 16;

    private static final int ROW_BYTES = 24;

    /** The fields of row 0. */
    private static final int HIGHEST_ROW = 0;

    private static final int FREE_HEAD = 4;
    private static final int TOKEN_COUNT = 8;

    private final RowTable rows;
    private final RowTable countsByOwner;

    DelegationTokenTable(TableMemory memory) {
        rows = new RowTable(memory, "delegation-tokens", ROW_BYTES, MAX_TOKEN_COUNT + 1L);
        countsByOwner = new RowTable(memory, "delegation-token-owners", Integer.BYTES, OWNER_SLOT_COUNT);
    }

    public int getOwnerSlot(String owner) {
        return Math.floorMod(
                Hashing.murmur3_32_fixed().hashUnencodedChars(owner).asInt(), (int) countsByOwner.getRowCapacity());
    }

    List<RowTable> getTables() {
        return List.of(rows, countsByOwner);
    }

    /** Returns the expiry of a token, or {@link #ABSENT}. */
    public long findExpiry(int number, long issueMillis) {
        if (number <= 0 || number >= rows.getRowCapacity()) {
            return ABSENT;
        }
        // In the opposite order of the writes, so that the expiry of a row's next token is never taken for this one's.
        VarHandle.acquireFence();
        long expiryMillis = getExpiry(number);
        VarHandle.acquireFence();
        return getIssueMillis(number) == issueMillis ? expiryMillis : ABSENT;
    }

    /** Returns the expiry in row {@code number}, or {@link #ABSENT} if the row is free. */
    public long getExpiry(int number) {
        return rows.getLong(number, EXPIRY_MILLIS);
    }

    public long getIssueMillis(int number) {
        return rows.getLong(number, ISSUE_MILLIS);
    }

    public int getHighestNumber() {
        return rows.getInt(0, HIGHEST_ROW);
    }

    public int getTokenCount() {
        return rows.getInt(0, TOKEN_COUNT);
    }

    public int getTokenCount(int ownerSlot) {
        return countsByOwner.getInt(ownerSlot, 0);
    }

    public int getCapacity() {
        return (int) rows.getRowCapacity() - 1;
    }

    /** Returns the new token's number. */
    int issueToken(IssueTokenEdit edit, long timeMillis) {
        int number = rows.getInt(0, FREE_HEAD);
        if (number != 0) {
            rows.putInt(0, FREE_HEAD, rows.getInt(number, OWNER_SLOT));
        } else {
            number = getHighestNumber() + 1;
            rows.putInt(0, HIGHEST_ROW, number);
        }
        rows.putLong(number, ISSUE_MILLIS, Math.max(timeMillis, getIssueMillis(number) + 1));
        VarHandle.releaseFence();
        rows.putLong(number, EXPIRY_MILLIS, edit.getExpiryMillis());
        rows.putInt(number, OWNER_SLOT, edit.getOwnerSlot());
        addToCounts(edit.getOwnerSlot(), 1);
        return number;
    }

    void renewToken(RenewTokenEdit edit) {
        requireInUse(edit.getNumber());
        rows.putLong(edit.getNumber(), EXPIRY_MILLIS, edit.getExpiryMillis());
    }

    void removeToken(int number) {
        requireInUse(number);
        addToCounts(rows.getInt(number, OWNER_SLOT), -1);
        rows.putLong(number, EXPIRY_MILLIS, ABSENT);
        rows.putInt(number, OWNER_SLOT, rows.getInt(0, FREE_HEAD));
        rows.putInt(0, FREE_HEAD, number);
    }

    public void removeAllTokens() {
        for (int number = getHighestNumber(); number > 0; number--) {
            if (getExpiry(number) != ABSENT) {
                removeToken(number);
            }
        }
    }

    private void addToCounts(int ownerSlot, int delta) {
        countsByOwner.putInt(ownerSlot, 0, getTokenCount(ownerSlot) + delta);
        rows.putInt(0, TOKEN_COUNT, getTokenCount() + delta);
    }

    private void requireInUse(int number) {
        if (number <= 0 || number > getHighestNumber() || getExpiry(number) == ABSENT) {
            throw new IllegalArgumentException("there is no delegation token " + number);
        }
    }
}
