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

    private static Runnable fillShare(ChangeBudget budget) throws RetriableException {
        for (int index = 0; index < 383; index++) {
            var _ = budget.acquireSlot("alice");
        }
        return budget.acquireSlot("alice");
    }
}
