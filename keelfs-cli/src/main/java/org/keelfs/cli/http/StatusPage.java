package org.keelfs.cli.http;

import static org.keelfs.cli.support.StatusText.formatName;

import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.text.StringEscapeUtils;
import org.apache.commons.text.StringSubstitutor;
import org.keelfs.cli.support.Resources;
import org.keelfs.cli.support.StatusText;
import org.keelfs.cli.support.Text;
import org.keelfs.metadata.admin.proto.AuditLog;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.StartPhase;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;

/** Renders a metadata server's status as one HTML page without scripts. Every value passes through {@link #escape}. */
final class StatusPage {
    private static final int MAX_AUDIT_ROWS = 20;

    private StatusPage() {}

    static String render(ServerStatus status, AuditLog audit) throws IOException {
        boolean active = status.getRole() == ServerStatus.Role.ACTIVE;
        Map<String, String> values = Map.ofEntries(
                Map.entry("title", escape(status.getClusterId() + " / " + status.getServer())),
                Map.entry("role", escape(formatName(status.getRole().name()))),
                Map.entry("headlineClass", status.getSafeMode() ? "waiting" : "good"),
                Map.entry("headline", escape("Safe mode is " + StatusText.formatSafeMode(status))),
                Map.entry("coverage", Double.toString(status.getCoverage())),
                Map.entry("coverageText", escape(StatusText.formatCoverage(status))),
                Map.entry("conditions", renderConditions(status)),
                Map.entry(
                        "server",
                        renderFacts(Stream.concat(
                                        StatusText.createBlockerRows(status).stream(),
                                        StatusText.createServerRows(status).stream())
                                .toList())),
                Map.entry(
                        "repair",
                        active
                                ? renderFacts(StatusText.createRepairRows(status))
                                : "<p>Only the active server repairs.</p>"),
                Map.entry("timeline", renderTimeline(status)),
                Map.entry("journal", renderJournal(status)),
                Map.entry("storage", renderFacts(StatusText.createStorageRows(status)) + renderSuspicions(status)),
                Map.entry("legend", renderLegend(status)),
                Map.entry("racks", renderRacks(status)),
                Map.entry("audit", renderAudit(audit)));
        return new StringSubstitutor(values)
                .setDisableSubstitutionInValues(true)
                .replace(Resources.readText("status-page.html"));
    }

    private static String renderConditions(ServerStatus status) {
        return status.getSafeMode()
                ? join(
                        status.getExitConditionsList(),
                        condition -> "<tr><td>%s<th>%s<td>%s"
                                .formatted(
                                        renderBadge(condition.getMet(), condition.getMet() ? "met" : "waiting"),
                                        escape(condition.getName()),
                                        escape(condition.getDetail())))
                : "";
    }

    private static String renderFacts(List<List<String>> rows) {
        return "<table>" + join(rows, row -> "<tr><th>" + escape(row.get(0)) + "<td>" + escape(row.get(1)))
                + "</table>";
    }

    private static String renderSuspicions(ServerStatus status) {
        return renderFacts(status.getNodesList().stream()
                .filter(node -> !node.getSuspicion().isEmpty())
                .map(node -> List.of("Suspected: " + node.getName(), node.getSuspicion()))
                .toList());
    }

    private static String renderTimeline(ServerStatus status) {
        long totalMillis = status.getTimelineList().stream()
                .mapToLong(StartPhase::getElapsedMillis)
                .max()
                .orElse(1);
        return join(
                status.getTimelineList(),
                phase ->
                        "<tr><th>%s<td class=\"wide\"><progress max=\"%s\" value=\"%s\"></progress><td class=\"number\">%s"
                                .formatted(
                                        escape(phase.getName()),
                                        totalMillis,
                                        phase.getElapsedMillis(),
                                        Text.formatMillis(phase.getElapsedMillis())));
    }

    private static String renderJournal(ServerStatus status) {
        return join(
                status.getJournalNodesList(),
                node -> "<tr><td>%s<td>%s<td>%s<td>%s"
                        .formatted(
                                escape(node.getName()),
                                renderBadge(node.getState().equals("VOTING"), formatName(node.getState())),
                                node.getPromisedEpoch(),
                                Text.formatCount(node.getLastTransactionId())));
    }

    private static String renderLegend(ServerStatus status) {
        Map<StorageNodeStatus.State, Long> counts = status.getNodesList().stream()
                .collect(Collectors.groupingBy(StorageNodeStatus::getState, TreeMap::new, Collectors.counting()));
        return join(
                counts.entrySet(),
                entry -> "<span><i class=\"%s\"></i> %s %s</span>"
                        .formatted(
                                entry.getKey(),
                                entry.getValue(),
                                formatName(entry.getKey().name())));
    }

    private static String renderRacks(ServerStatus status) {
        // Ordering by length first puts rack-2 before rack-10.
        Comparator<String> nameOrder = Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());
        Map<String, List<StorageNodeStatus>> nodesByRack = status.getNodesList().stream()
                .sorted(Comparator.comparing(StorageNodeStatus::getName, nameOrder))
                .collect(Collectors.groupingBy(
                        StorageNodeStatus::getRack, () -> new TreeMap<>(nameOrder), Collectors.toList()));
        return join(
                nodesByRack.entrySet(),
                rack -> "<tr><th>%s<td class=\"wide\">%s"
                        .formatted(escape(rack.getKey()), join(rack.getValue(), StatusPage::renderNode)));
    }

    private static String renderNode(StorageNodeStatus node) {
        String description = "%s (%s:%s): %s, %s replicas, %s free"
                .formatted(
                        node.getName(),
                        node.getHost(),
                        node.getPort(),
                        formatName(node.getState().name()),
                        Text.formatCount(node.getReplicaCount()),
                        Text.formatBytes(node.getRemainingBytes()));
        return "<i class=\"%s\" title=\"%s\"></i>".formatted(node.getState(), escape(description));
    }

    private static String renderAudit(AuditLog audit) {
        return join(
                audit.getEntriesList().reversed().stream().limit(MAX_AUDIT_ROWS).toList(),
                entry -> "<tr>" + join(StatusText.createAuditRow(entry), cell -> "<td>" + escape(cell)));
    }

    private static String renderBadge(boolean good, String text) {
        return "<span class=\"badge %s\">%s</span>".formatted(good ? "good" : "waiting", escape(text));
    }

    private static <T> String join(Collection<T> items, Function<T, String> renderer) {
        return items.stream().map(renderer).collect(Collectors.joining());
    }

    private static String escape(String text) {
        return StringEscapeUtils.escapeHtml4(Text.escape(text));
    }
}
