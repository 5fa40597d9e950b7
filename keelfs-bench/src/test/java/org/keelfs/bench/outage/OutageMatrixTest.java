package org.keelfs.bench.outage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelfs.bench.deployment.Fault;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.deployment.RunOptions;
import org.keelfs.reference.client.ClientKind;
import picocli.CommandLine;

class OutageMatrixTest {
    private final StringWriter text = new StringWriter();
    private final PrintWriter output = new PrintWriter(text);
    private final Results results =
            new Results("outage", CommandLine.populateCommand(new RunOptions(), "--system=KEELFS"));
    private final OutageMatrix matrix =
            new OutageMatrix(List.of(ClientKind.GENERATED, ClientKind.GO), false, results, output);

    @Test
    void worstCellHasTheHighestRatioToItsTarget() {
        addRow(Fault.COLD_RESTART, observeWrite(6), observeWrite(7));
        addRow(Fault.PLANNED, observeWrite(0.05), observeWrite(0.3));

        assertThat(printResults()).isZero();
        assertThat(text.toString())
                .containsPattern("planned +0.05 +0.30\\*")
                .contains("\"fault\":\"planned\",\"client\":\"go\",\"failed\":false", "\"targetRatio\":3.0");
    }

    @Test
    void quickFailureIsWorseThanAnySlowCellAndInvalidatesTheRun() {
        addRow(Fault.KILL, observeWrite(100), new Observation(5, 0.01, 0, 2, 0, 0, "connection reset"));

        assertThat(printResults()).isOne();
        assertThat(text.toString()).contains("2 fail*", "\"client\":\"go\",\"failed\":true", "\"violationCount\":2");
    }

    @Test
    void cellWithoutATargetIsShownAndCountsOnlyItsWrongAnswers() {
        addRow(Fault.DEAD_MACHINE, observeWrite(0.4), new Observation(5, 30, 0, 0, 1, 0, "timeout"));
        addRow(Fault.ROUTER_KILL, observeWrite(0.1), new Observation(5, 0, 0, 3, 0, 1, "wrong bytes"));

        assertThat(printResults()).isOne();
        assertThat(text.toString())
                .contains(">30\n", "\"fault\":\"dead-machine\",\"client\":\"generated\"", "\"violationCount\":1");
    }

    private static Observation observeWrite(double seconds) {
        return new Observation(1, seconds, 0, 0, 0, 0, "");
    }

    private void addRow(Fault fault, Observation generated, Observation go) {
        matrix.addRow(fault, Map.of(ClientKind.GENERATED, generated, ClientKind.GO, go), Map.of());
    }

    private int printResults() {
        matrix.printSummary();
        return results.print(output);
    }
}
