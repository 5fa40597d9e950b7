package org.keelfs.bench.outage;

import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.keelfs.bench.deployment.Fault;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.profile.FaultProfile;
import org.keelfs.bench.profile.TextTable;
import org.keelfs.cli.support.Output;
import org.keelfs.reference.client.ClientKind;

/** Collects the rows, compares their cells with the targets, and prints them. */
final class OutageMatrix {
    /** The key of a row's {@link FaultProfile} in its details. */
    static final String PROFILE_KEY = "profile";

    private static final double MIN_INGEST_SHARE = 0.8;
    private static final double MAX_WRITABLE_SECONDS = 15;

    /** Limits in seconds. An infinite one only requires that no operation fails. */
    private record Target(double writeSeconds, double readSeconds) {
        Target(double seconds) {
            this(seconds, seconds);
        }
    }

    private record Cell(String rowName, ClientKind client, Observation observation, double ratio) {
        boolean hasFailed() {
            return observation.getProblemCount() > 0;
        }
    }

    private final List<ClientKind> clients;
    private final boolean usesClientRouter;
    private final Results results;
    private final PrintWriter output;
    private final List<List<String>> table = new ArrayList<>();
    private final List<Cell> targetedCells = new ArrayList<>();
    private final Map<Fault, Map<ClientKind, Observation>> observationsByFault = new EnumMap<>(Fault.class);

    OutageMatrix(List<ClientKind> clients, boolean usesClientRouter, Results results, PrintWriter output) {
        this.usesClientRouter = usesClientRouter;
        this.clients = clients;
        this.results = results;
        this.output = output;
        table.add(
                Stream.concat(Stream.of("seconds (* missed)"), clients.stream().map(ClientKind::toString))
                        .toList());
    }

    /** Adds the row of a fault, and prints it as one line of JSON. */
    void addRow(Fault fault, Map<ClientKind, Observation> observations, Map<String, Object> details) {
        observationsByFault.put(fault, observations);
        addRow(fault.toString(), observations, details, client -> findTarget(fault, client));
        if (details.get(SitePowerLoss.WRITABLE_SECONDS_KEY) instanceof Double seconds) {
            Observation write = new Observation(1, seconds, 0, 0, 0, 0, "");
            Cell cell = new Cell(fault + ", writable", ClientKind.GENERATED, write, seconds / MAX_WRITABLE_SECONDS);
            targetedCells.add(cell);
            table.add(List.of(cell.rowName(), write.formatCell() + (cell.ratio() > 1 ? "*" : "")));
        }
    }

    /** Adds a row for an interval with unknown faults. */
    void addWindow(Instant start, Map<ClientKind, Observation> observations, Map<String, Object> details) {
        addRow(
                Long.toString(start.getEpochSecond()),
                observations,
                details,
                _ -> Optional.of(new Target(Double.POSITIVE_INFINITY)));
    }

    /** Records that the cluster did not reach a state that the row needs, which is worse than any measured cell. */
    void addError(Fault fault, Exception error) {
        results.addViolations(1, "the row " + fault + " did not finish: " + error);
        targetedCells.add(new Cell(
                fault.toString(),
                clients.getFirst(),
                new Observation(0, 0, 0, 0, 1, 0, error.toString()),
                Double.MAX_VALUE));
        table.add(List.of(fault.toString(), "error*"));
        output.println(Output.formatJson(Map.of("fault", fault.toString(), "error", error.toString())));
    }

    /** Prints the table, and puts the worst cell into the results. A failed cell is worse than every slow one. */
    void printSummary() {
        output.print(TextTable.formatRows(table));
        targetedCells.stream()
                .max(Comparator.comparing(Cell::hasFailed)
                        .thenComparingDouble(Cell::ratio)
                        .thenComparingDouble(cell -> cell.observation().getLongestSeconds()))
                .ifPresent(worst -> {
                    results.put("fault", worst.rowName());
                    results.put("client", worst.client().toString());
                    results.put("failed", worst.hasFailed());
                    results.put("writeOutageSeconds", worst.observation().writeSeconds());
                    results.put("readOutageSeconds", worst.observation().readSeconds());
                    if (!worst.hasFailed() && !observationsByFault.isEmpty()) {
                        results.put("targetRatio", worst.ratio());
                    }
                });
    }

    private void addRow(
            String name,
            Map<ClientKind, Observation> observations,
            Map<String, Object> details,
            Function<ClientKind, Optional<Target>> targets) {
        List<String> row = new ArrayList<>(List.of(name));
        for (ClientKind client : clients) {
            Observation observation = observations.getOrDefault(client, Observation.NONE);
            Optional<Cell> cell = targets.apply(client)
                    .map(target -> new Cell(name, client, observation, computeRatio(observation, target, details)));
            cell.ifPresent(targetedCells::add);
            results.addViolations(
                    cell.isPresent() ? observation.getProblemCount() : observation.wrongAnswerCount(),
                    name + ", " + client + ": " + observation.problem());
            row.add(observation.formatCell()
                    + (cell.filter(each -> each.hasFailed() || each.ratio() > 1).isPresent() ? "*" : ""));
        }
        table.add(row);
        Map<String, Object> json = new LinkedHashMap<>(Map.of("fault", name));
        json.put("cells", observations);
        json.putAll(details);
        output.println(Output.formatJson(json));
        if (details.get(PROFILE_KEY) instanceof FaultProfile profile) {
            output.println("\nWhere the time of " + name + " went:\n" + profile.formatTables());
        }
        Progress.print(String.join("  ", row));
    }

    private static double computeRatio(Observation observation, Target target, Map<String, Object> details) {
        return details.get(StorageTestbed.INGEST_SHARE_KEY) instanceof Double share
                ? MIN_INGEST_SHARE / Math.max(share, 0.001)
                : Math.max(
                        observation.writeSeconds() / target.writeSeconds(),
                        observation.readSeconds() / target.readSeconds());
    }

    /** Returns empty for a cell that is published without a target, because the client's own limits decide it. */
    private Optional<Target> findTarget(Fault fault, ClientKind client) {
        boolean isConfigured = EnumSet.of(ClientKind.GENERATED, ClientKind.PLUGIN, ClientKind.S3)
                .contains(client);
        boolean applies = switch (fault) {
            case DEAD_MACHINE, CUT_OFF, CLIENT_CUT, STORAGE_CUT, DELAY -> usesClientRouter || isConfigured;
            case STORAGE_DEAD, RACK_DEAD, DOMAIN_DEAD -> isConfigured;
            case SITE_POWER_LOSS -> false;
            case STORAGE_SLOW -> client == ClientKind.GENERATED || client == ClientKind.PLUGIN;
            case ROUTER_KILL -> isConfigured || client == ClientKind.JAVA || client == ClientKind.JAVA_3_3;
            case STORAGE_RESTART, STORAGE_PAUSE -> client != ClientKind.GO;
            default -> true;
        };
        Target target = switch (fault) {
            case CONTROL, STORAGE_SLOW, SITE_POWER_LOSS -> new Target(Double.POSITIVE_INFINITY);
            case COLD_RESTART -> new Target(4, 3.5);
            case SPARE_RESTART -> new Target(2);
            case RESTART_LARGE_OPENS -> addOneSecond(Fault.COLD_RESTART, client, new Target(4, 3.5));
            case OPEN_BURST -> addOneSecond(Fault.CONTROL, client, new Target(0));
            case PLANNED -> new Target(0.1);
            case KILL -> new Target(0.2);
            case PAUSE, STUCK_THREAD -> new Target(0.4);
            case DEAD_MACHINE, CUT_OFF -> new Target(usesClientRouter || client == ClientKind.S3 ? 0.5 : 1.2);
            case ROUTER_KILL -> new Target(0.5);
            case ROLLING_RESTART, MEMBER_CHANGES, STORAGE_RESTART -> new Target(1);
            case CLIENT_CUT, STORAGE_CUT, DELAY -> new Target(2);
            case STORAGE_PAUSE -> new Target(3);
            case STORAGE_DEAD, RACK_DEAD, DOMAIN_DEAD -> new Target(5);
        };
        return applies ? Optional.of(target) : Optional.empty();
    }

    /** Returns one second more than the row {@code baseFault} took or, if it has not run, than {@code fallback}. */
    private Target addOneSecond(Fault baseFault, ClientKind client, Target fallback) {
        Observation measured =
                observationsByFault.getOrDefault(baseFault, Map.of()).get(client);
        Target base = measured == null ? fallback : new Target(measured.writeSeconds(), measured.readSeconds());
        return new Target(base.writeSeconds() + 1, base.readSeconds() + 1);
    }
}
