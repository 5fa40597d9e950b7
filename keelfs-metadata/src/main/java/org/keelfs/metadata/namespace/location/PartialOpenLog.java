package org.keelfs.metadata.namespace.location;

import static org.keelfs.metadata.namespace.PartialOpenTable.NO_VERSION;
import static org.keelfs.metadata.namespace.PartialOpenTable.mergeVersions;

import org.keelfs.metadata.namespace.PartialOpenTable;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.PartialOpenEdit;

/**
 * Reads and writes the {@link PartialOpenTable}. An open changes no file, so safe mode allows its record. Apply thread only.
 */
public final class PartialOpenLog {

    private final PartialOpenTable table;
    private final EditWriter edits;
    private final int capacity;

    public PartialOpenLog(PartialOpenTable table, EditWriter edits, int capacity) {
        this.table = table;
        this.edits = edits;
        this.capacity = capacity;
    }

    /** See {@link PartialOpenTable#findVersion}. */
    long findVersion(ReaderKey key) {
        return table.findVersion(key.client(), key.path());
    }

    /** Returns whether an open of {@code key} may have been evicted, so that no later one can be recorded. */
    boolean isForgotten(ReaderKey key) {
        return table.findVersion(key.client(), key.path()) == NO_VERSION && table.mayHaveEvicted(key.client());
    }

    /** Records an open of {@code version}. It writes at most two records for each key. */
    void recordOpen(ReaderKey key, long version) {
        long merged = mergeVersions(findVersion(key), version);
        if (isForgotten(key) || merged == table.findVersion(key.client(), key.path())) {
            return;
        }
        edits.appendServerEdit(NamespaceEdit.newBuilder()
                .setPartialOpen(PartialOpenEdit.newBuilder()
                        .setClient(key.client())
                        .setPath(key.path())
                        .setVersion(merged)
                        .setCapacity(capacity)));
    }
}
