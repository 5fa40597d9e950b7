package org.keelfs.bench.synthetic;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.bench.dataset.BlockCatalog;
import org.keelfs.bench.dataset.Dataset;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.dataset.InventoryFile;

class SyntheticReplicaStoreTest {
    @TempDir
    Path directory;

    @Test
    void keepsItsChangesThroughRestartsWithATornLog() throws IOException {
        DatasetSpec spec = new DatasetSpec(1, 5000, 9, DatasetSpec.DEFAULT_BLOCK_SIZE);
        InventoryFile.write(directory, new Dataset(spec), BlockCatalog.create(directory, spec));
        SyntheticReplicaStore first = openStore();
        first.putReplica(7, 1, 100);
        first.putReplica(8, 1, 100);
        first.deleteReplica(8, 1);
        first.saveNodeState(new byte[] {1, 2});
        Files.writeString(directory.resolve("log"), "delete 7\0\0 ;\ndelete 7", StandardOpenOption.APPEND);
        openStore().putReplica(9, 2, 100);

        SyntheticReplicaStore third = openStore();

        assertThat(third.findReplica(7)).isNotNull().isEqualTo(first.findReplica(7));
        assertThat(third.findReplica(8)).isNull();
        assertThat(third.findReplica(9)).isNotNull();
        assertThat(third.getNodeState()).containsExactly(1, 2);
        assertThat(third.getDeletions().deletedWrittenBlockIds()).containsExactly(8);
    }

    private SyntheticReplicaStore openStore() throws IOException {
        SyntheticReplicaStore store = new SyntheticReplicaStore(InventoryFile.open(directory), 0);
        store.openChangeLog(directory.resolve("log"));
        return store;
    }
}
