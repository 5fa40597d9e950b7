package org.keelfs.bench.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The processor time of this JVM's child processes since one moment. It shows who competes for the machine. */
public final class CpuUsage {
    private final long startNanos = System.nanoTime();
    private final Map<Long, Duration> startTimesByPid = new HashMap<>();

    public CpuUsage() {
        ProcessHandle.current().children().forEach(child -> startTimesByPid.put(child.pid(), getCpuTime(child)));
    }

    /** Returns the mean number of busy cores for each kind of child that is still running. */
    public Map<String, Double> getCoresByKind() {
        double elapsedNanos = (double) (System.nanoTime() - startNanos);
        Map<String, Double> coresByKind = new TreeMap<>();
        ProcessHandle.current().children().forEach(child -> {
            Duration used = getCpuTime(child).minus(startTimesByPid.getOrDefault(child.pid(), Duration.ZERO));
            coresByKind.merge(getKind(child), used.toNanos() / elapsedNanos, Double::sum);
        });
        coresByKind.replaceAll((_, cores) -> Math.round(cores * 10) / 10.0);
        return coresByKind;
    }

    private static Duration getCpuTime(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO);
    }

    /** The last argument of each child is a node's name or a class name. {@link ProcessHandle} omits long command lines. */
    private static String getKind(ProcessHandle process) {
        try {
            String[] arguments = Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"))
                    .split("\0");
            return arguments[arguments.length - 1].replaceAll(".*\\.", "").replaceAll("^journal-.*", "journal");
        } catch (IOException _) {
            return "exited";
        }
    }
}
