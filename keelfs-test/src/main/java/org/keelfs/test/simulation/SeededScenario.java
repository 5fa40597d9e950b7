package org.keelfs.test.simulation;

import java.util.Map;
import org.keelfs.sim.Simulation;

/** One seed's run of a simulated cluster. */
public interface SeededScenario {
    /** What a run did. Two runs of one seed give equal results. */
    record Result(long traceHash, Map<String, Long> counts) {}

    Simulation getSimulation();

    /** Runs the scenario, and throws {@link AssertionError} at the first violation. */
    Result run();
}
