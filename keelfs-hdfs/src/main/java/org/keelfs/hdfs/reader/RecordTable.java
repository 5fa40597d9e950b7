package org.keelfs.hdfs.reader;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.namespace.location.ReaderKey;

/**
 * A bounded map from readers to records of numbers, which evicts the least recently used. Records of the usual length are stored
 * in primitive arrays, so that a million of them add nothing to a young collection. Thread-safe.
 */
final class RecordTable {
    private static final int STRIPE_COUNT = 64;
    private static final int NO_ROW = -1;
    private static final long[] NO_WORDS = {};

    /** Receives an evicted key's client and {@linkplain #hashKey hash}, before any thread can miss its record. */
    interface EvictionListener {
        void onEviction(long client, long keyHash);
    }

    private final EvictionListener evictionListener;
    private final int inlineWordCount;
    private final int rowsPerStripe;
    private final Stripe[] stripes =
            Stream.generate(Stripe::new).limit(STRIPE_COUNT).toArray(Stripe[]::new);

    /** Every record must have at least {@code inlineWordCount} words. Memory is allocated as records are added. */
    RecordTable(int capacity, int inlineWordCount) {
        this(capacity, inlineWordCount, (_, _) -> {});
    }

    RecordTable(int capacity, int inlineWordCount, EvictionListener evictionListener) {
        this.evictionListener = evictionListener;
        this.inlineWordCount = inlineWordCount;
        rowsPerStripe = Math.ceilDiv(capacity, STRIPE_COUNT);
    }

    long @Nullable [] findRecord(ReaderKey key) {
        return getStripe(key).findRecord(key);
    }

    /** Stores {@code record}, or what {@code merger} returns for the existing record and {@code record}. */
    void mergeRecord(ReaderKey key, long[] record, BinaryOperator<long[]> merger) {
        getStripe(key).mergeRecord(key, record, merger);
    }

    void putRecord(ReaderKey key, long... record) {
        mergeRecord(key, record, (_, later) -> later);
    }

    /** Returns the removed record, or null. */
    long @Nullable [] removeRecord(ReaderKey key) {
        return findAndRemoveIf(key, _ -> true);
    }

    /** Returns the record, or null, and removes it if it satisfies {@code condition}. */
    long @Nullable [] findAndRemoveIf(ReaderKey key, Predicate<long[]> condition) {
        return getStripe(key).findAndRemoveIf(key, condition);
    }

    private Stripe getStripe(ReaderKey key) {
        return stripes[Math.floorMod(hashKey(key), STRIPE_COUNT)];
    }

    static long hashKey(ReaderKey key) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(key.client()) + key.path());
    }

    /** A row is the key's client and the first words of its record. The hash and the client together determine the key. */
    private final class Stripe {
        private final Long2IntLinkedOpenHashMap rowsByHash = new Long2IntLinkedOpenHashMap(0);
        private final LongArrayList words = new LongArrayList();
        private final IntArrayList freeRows = new IntArrayList();
        private final Int2ObjectMap<long[]> extraWordsByRow = new Int2ObjectOpenHashMap<>(0);

        Stripe() {
            rowsByHash.defaultReturnValue(NO_ROW);
        }

        synchronized long @Nullable [] findRecord(ReaderKey key) {
            int row = rowsByHash.getAndMoveToLast(hashKey(key));
            if (row == NO_ROW || words.getLong(getOffset(row)) != key.client()) {
                return null;
            }
            long[] extraWords = extraWordsByRow.getOrDefault(row, NO_WORDS);
            long[] record = new long[inlineWordCount + extraWords.length];
            words.getElements(getOffset(row) + 1, record, 0, inlineWordCount);
            System.arraycopy(extraWords, 0, record, inlineWordCount, extraWords.length);
            return record;
        }

        synchronized void mergeRecord(ReaderKey key, long[] record, BinaryOperator<long[]> merger) {
            long[] existing = findRecord(key);
            long[] merged = existing == null ? record : merger.apply(existing, record);
            int row = rowsByHash.get(hashKey(key));
            if (row == NO_ROW) {
                row = allocateRow();
                rowsByHash.put(hashKey(key), row);
            }
            words.set(getOffset(row), key.client());
            words.setElements(getOffset(row) + 1, merged, 0, inlineWordCount);
            if (merged.length > inlineWordCount) {
                extraWordsByRow.put(row, Arrays.copyOfRange(merged, inlineWordCount, merged.length));
            } else {
                extraWordsByRow.remove(row);
            }
        }

        synchronized long @Nullable [] findAndRemoveIf(ReaderKey key, Predicate<long[]> condition) {
            long[] record = findRecord(key);
            if (record != null && condition.test(record)) {
                freeRows.push(rowsByHash.remove(hashKey(key)));
            }
            return record;
        }

        private int allocateRow() {
            if (!freeRows.isEmpty()) {
                return freeRows.popInt();
            }
            int rowCount = rowsByHash.size();
            if (rowCount == rowsPerStripe) {
                long keyHash = rowsByHash.firstLongKey();
                int row = rowsByHash.removeFirstInt();
                evictionListener.onEviction(words.getLong(getOffset(row)), keyHash);
                return row;
            }
            // size(int) would copy the array for every row.
            words.addElements(words.size(), new long[1 + inlineWordCount]);
            return rowCount;
        }

        private int getOffset(int row) {
            return row * (1 + inlineWordCount);
        }
    }
}
