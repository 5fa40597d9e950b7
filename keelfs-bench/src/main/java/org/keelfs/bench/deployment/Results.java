package org.keelfs.bench.deployment;

import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.cli.support.Output;

/** The JSON object that is a benchmark's last line of output. */
public final class Results {
    private final Map<String, Object> values = new LinkedHashMap<>();
    private long violationCount;
    private long needlessOrderCount;

    public Results(String benchmarkName, RunOptions options) {
        put("benchmark", benchmarkName);
        put("system", options.getSystem());
        put("seed", options.getSeed());
    }

    public Results(String benchmarkName, BenchOptions options) {
        this(benchmarkName, (RunOptions) options);
        DatasetSpec dataset = options.getDatasetSpec();
        put("blocks", dataset.blockCount());
        put("nodes", dataset.nodeCount());
    }

    /** Adds a number, a string, an enum constant, a record, or a list or map of these. */
    public void put(String key, Object value) {
        values.put(
                key,
                switch (value) {
                    case Double number -> round(number);
                    case Enum<?> constant -> constant.name().toLowerCase(Locale.ROOT);
                    default -> value;
                });
    }

    public static double round(double value) {
        return Math.round(value * 1_000) / 1_000.0;
    }

    /** Counts {@code count} violations, which may be 0, and prints {@code description} if there are any. */
    public void addViolations(long count, String description) {
        violationCount += count;
        if (count > 0) {
            Progress.print("VIOLATION (" + count + "): " + description);
        }
    }

    public void addNeedlessOrders(long count) {
        needlessOrderCount += count;
    }

    /** Returns whether the run counts: it had no violation and no needless order. */
    public boolean isValid() {
        return violationCount == 0 && needlessOrderCount == 0;
    }

    /** Prints the object, and returns the exit code. */
    public int print(PrintWriter output) {
        put("needlessOrderCount", needlessOrderCount);
        put("violationCount", violationCount);
        output.println(Output.formatJson(values));
        output.flush();
        return isValid() ? 0 : 1;
    }
}
