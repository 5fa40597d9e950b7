package org.keelfs.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;

class SimulationTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final Simulation simulation = new Simulation(7);
    private final SimulatedNode node = simulation.getNode("node");
    private final NodeRuntime runtime = node.start();
    private final EventLoop eventLoop = runtime.getEventLoop("main");
    private final List<String> events = new ArrayList<>();

    private static List<Integer> runOnPool(long seed, int threadCount) {
        Simulation simulation = new Simulation(seed);
        Executor pool = simulation.getNode("node").start().getWorkerPool("pool", threadCount);
        List<Integer> order = new ArrayList<>();
        IntStream.range(0, 50).forEach(index -> pool.execute(() -> order.add(index)));
        simulation.runUntil(() -> order.size() == 50);
        return order;
    }

    @Test
    void seedDeterminesOrderOfConcurrentTasks() {
        assertThat(runOnPool(1, 4)).isEqualTo(runOnPool(1, 4)).isNotEqualTo(runOnPool(2, 4));
    }

    @Test
    void singleThreadKeepsSubmissionOrder() {
        assertThat(runOnPool(1, 1)).isSorted();
    }

    @Test
    void repeatsTimerUntilCancelled() {
        Cancellable timer = eventLoop.scheduleRepeating(SECOND, () -> events.add("tick"));
        simulation.runFor(Duration.ofMillis(3_500));
        timer.cancel();
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(events).hasSize(3);
    }

    @Test
    void pauseDefersTasksInOrderAndCrashDropsThem() {
        node.pause();
        eventLoop.execute(() -> events.add("first"));
        eventLoop.schedule(Duration.ofMillis(1), () -> events.add("second"));
        simulation.runFor(SECOND);
        assertThat(events).isEmpty();
        node.resume();
        simulation.runFor(SECOND);
        eventLoop.execute(() -> events.add("dropped"));
        node.crash();
        node.start();
        simulation.runFor(SECOND);
        assertThat(events).containsExactly("first", "second");
    }

    @Test
    void throwingTaskFailsSimulationWithSeed() {
        eventLoop.execute(() -> {
            throw new IllegalStateException("broken");
        });
        assertThatThrownBy(() -> simulation.runFor(SECOND)).hasMessageContainingAll("seed 7", "node halted", "broken");
    }

    @Test
    void expectedHaltEndsOnlyTheProcess() {
        node.setHaltHandler((reason, _) -> events.add(reason));
        eventLoop.execute(() -> {
            throw runtime.halt("damaged");
        });
        simulation.runFor(SECOND);
        assertThat(events).containsExactly("damaged");
        assertThat(node.isRunning()).isFalse();
    }

    @Test
    void violatedInvariantAndTimeoutNameSeed() {
        assertThatThrownBy(() -> simulation.runUntil(() -> false)).hasMessageContainingAll("seed 7", "did not hold");
        simulation.addInvariant(() -> assertThat(events).isEmpty());
        eventLoop.execute(() -> events.add("violation"));
        assertThatThrownBy(() -> simulation.runFor(SECOND)).hasMessageContainingAll("seed 7", "violation");
    }
}
