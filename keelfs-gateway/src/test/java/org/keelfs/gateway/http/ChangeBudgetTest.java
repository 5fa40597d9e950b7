package org.keelfs.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.apache.hadoop.ipc.RetriableException;
import org.junit.jupiter.api.Test;

class ChangeBudgetTest {
    @Test
    void refusesAUsersFurtherChangeAfterTheTimeout() throws RetriableException {
        ChangeBudget budget = new ChangeBudget(Duration.ZERO);
        var _ = fillShare(budget);

        assertThatThrownBy(() -> budget.acquireSlot("alice")).hasMessageContaining("384 of this gateway's 512");
        budget.acquireSlot("bob").run();
    }

    @Test
    void startsAWaitingChangeWhenAnotherEnds() throws Exception {
        ChangeBudget budget = new ChangeBudget(Duration.ofDays(1));
        Runnable release = fillShare(budget);
        FutureTask<Runnable> change = new FutureTask<>(() -> budget.acquireSlot("alice"));
        Thread.ofPlatform().daemon().start(change);
        await().atMost(Duration.ofMinutes(1)).until(() -> budget.getWaitingCount() == 1);

        release.run();

        change.get().run();
        assertThat(budget.getWaitingCount()).isZero();
    }

    @Test
    void waitsBeyondTheTimeoutWhileRunningChangesWaitForTheCluster() throws Exception {
        Duration timeout = Duration.ofSeconds(3);
        ChangeBudget budget = new ChangeBudget(timeout);
        Runnable release = fillShare(budget);
        FutureTask<Runnable> change = new FutureTask<>(() -> budget.acquireSlot("alice"));
        Thread.ofPlatform().daemon().start(change);

        await().during(timeout.plusSeconds(1)).atMost(Duration.ofMinutes(1)).until(() -> {
            budget.recordClusterWait();
            return budget.getWaitingCount() == 1;
        });
        release.run();

        change.get().run();
    }

    @Test
    void reportsAStallOnlyIfNoUserCanStartAChange() throws RetriableException {
        ChangeBudget budget = new ChangeBudget(Duration.ZERO);
        var _ = fillShare(budget);
        assertThat(budget.findStall(Duration.ZERO)).isEmpty();

        for (int index = 0; index < 128; index++) {
            var _ = budget.acquireSlot("user-" + index);
        }
        assertThat(budget.findStall(Duration.ZERO)).isPresent();
    }

    private static Runnable fillShare(ChangeBudget budget) throws RetriableException {
        for (int index = 0; index < 383; index++) {
            var _ = budget.acquireSlot("alice");
        }
        return budget.acquireSlot("alice");
    }
}
