package org.keelfs.gateway.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.ipc.RetriableException;
import org.junit.jupiter.api.Test;

class DownloadBudgetTest {
    @Test
    void leavesDownloadsToOtherUsers() throws RetriableException {
        DownloadBudget budget = new DownloadBudget();
        List<Runnable> releases = new ArrayList<>();
        for (int index = 0; index < 3072; index++) {
            releases.add(budget.acquireShare("alice", 0));
        }
        assertThatThrownBy(() -> budget.acquireShare("alice", 0)).isInstanceOf(RetriableException.class);
        budget.acquireShare("bob", 10_000).run();

        releases.getFirst().run();
        budget.acquireShare("alice", 0).run();
    }
}
