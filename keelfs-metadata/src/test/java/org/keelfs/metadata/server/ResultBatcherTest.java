package org.keelfs.metadata.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class ResultBatcherTest {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Queue<LongConsumer> rounds = new ArrayDeque<>();
    private final ResultConfirmer confirmer = new ResultConfirmer(rounds::add);
    private final ResultBatcher batcher = new ResultBatcher();
    private final List<String> deliveries = new ArrayList<>();

    @Test
    void confirmsResultsOfOneTaskWithOneRoundAndOneWakeUp() {
        addResult(confirmer, "a");
        addResult(confirmer, "b");
        runTasks();
        rounds.remove().accept(7);

        assertThat(deliveries).isEmpty();
        assertThat(tasks).hasSize(1);
        runTasks();
        assertThat(deliveries).containsExactly("a:7", "b:7");
        assertThat(rounds).isEmpty();
    }

    @Test
    void doesNotConfirmResultWithEarlierRound() {
        addResult(confirmer, "a");
        runTasks();
        addResult(confirmer, "b");
        rounds.remove().accept(7);
        runTasks();
        assertThat(deliveries).containsExactly("a:7");

        rounds.remove().accept(8);
        runTasks();
        assertThat(deliveries).containsExactly("a:7", "b:8");
    }

    @Test
    void keepsResultsOfDifferentEpochsApart() {
        addResult(confirmer, "old");
        confirmer.close();
        addResult(new ResultConfirmer(rounds::add), "new");
        runTasks();
        rounds.remove().accept(7);
        runTasks();

        assertThat(deliveries).containsExactly("old:-1", "new:7");
    }

    private void addResult(ResultConfirmer epochConfirmer, String name) {
        batcher.addResult(epochConfirmer, tasks::add, committedId -> deliveries.add(name + ":" + committedId));
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
