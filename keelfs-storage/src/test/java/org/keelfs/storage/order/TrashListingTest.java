package org.keelfs.storage.order;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.TrashedReplica;

class TrashListingTest {
    private static final int ENTRY_COUNT = 20_001;

    @Test
    @SuppressWarnings("unchecked")
    void readsATrashThatFitsInTheHeapInTwoPasses() throws IOException {
        AtomicInteger passCount = new AtomicInteger();
        ReplicaStore store = (ReplicaStore) Proxy.newProxyInstance(
                ReplicaStore.class.getClassLoader(), new Class<?>[] {ReplicaStore.class}, (_, _, arguments) -> {
                    visitTrash((Consumer<TrashedReplica>) arguments[0]);
                    return passCount.incrementAndGet();
                });
        TrashListing listing = new TrashListing(store, /* endStamp= */ 2, /* includesCorrupt= */ true);

        while (!listing.isFinished()) {
            var _ = listing.takePage();
        }

        assertThat(listing.getNextIndex()).isEqualTo(ENTRY_COUNT);
        assertThat(passCount).hasValue(2);
    }

    private static void visitTrash(Consumer<TrashedReplica> visitor) {
        for (long blockId = 1; blockId <= ENTRY_COUNT; blockId++) {
            visitor.accept(new TrashedReplica(new Replica(blockId, 1, 1, ReplicaState.FINALIZED, 0), 0, ""));
        }
    }
}
