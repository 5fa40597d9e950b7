package org.keelfs.cli.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.keelfs.cli.support.Text;
import org.keelfs.metadata.admin.proto.ExitCondition;
import org.keelfs.metadata.admin.proto.RepairProgress;
import org.keelfs.metadata.admin.proto.ServerStatus;

/** Describes a server's status to an operator. */
final class StatusText {
    private StatusText() {}

    static String format(ServerStatus status) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of(
                "Active", status.getActive().isEmpty() ? "none" : status.getActive() + ", epoch " + status.getEpoch()));
        rows.add(List.of(
                "Reported by",
                "%s (%s), up %s"
                        .formatted(
                                status.getServer(),
                                formatName(status.getRole().name()),
                                Text.formatMillis(status.getUptimeMillis()))));
        rows.add(List.of("Safe mode", formatSafeMode(status)));
        if (status.getSafeMode()) {
            status.getExitConditionsList().forEach(condition -> rows.add(List.of("", formatCondition(condition))));
        }
        rows.add(List.of("Coverage", formatCoverage(status)));
        rows.add(List.of(
                "Storage nodes",
                "%d of %d live; %s used, %s free"
                        .formatted(
                                status.getLiveStorageNodeCount(),
                                status.getStorageNodeCount(),
                                Text.formatBytes(status.getUsedBytes()),
                                Text.formatBytes(status.getRemainingBytes()))));
        if (status.getAwaitedNodesCount() > 0) {
            rows.add(List.of("Awaited nodes", Text.abbreviateNames(status.getAwaitedNodesList())));
            rows.add(List.of("Awaited racks", formatRacks(status)));
        }
        if (status.getRole() == ServerStatus.Role.ACTIVE) {
            addRepairRows(status, rows);
        }
        rows.add(List.of(
                "Namespace",
                "%s files and directories, %s open"
                        .formatted(
                                Text.formatCount(status.getInodeCount()),
                                Text.formatCount(status.getOpenFileCount()))));
        rows.add(List.of(
                "Transactions",
                "%s applied, %s committed, checkpoint at %s"
                        .formatted(
                                Text.formatCount(status.getAppliedTransactionId()),
                                Text.formatCount(status.getCommittedTransactionId()),
                                Text.formatCount(status.getCheckpointTransactionId()))));
        rows.add(List.of(
                "Journal",
                status.getJournalNodesList().stream()
                        .map(node -> node.getName() + " " + formatName(node.getState()))
                        .collect(Collectors.joining(", "))));
        rows.add(List.of(
                "Start timeline",
                status.getTimelineList().stream()
                        .map(phase -> phase.getName() + " " + Text.formatMillis(phase.getElapsedMillis()))
                        .collect(Collectors.joining(", "))));
        return Text.formatTable(rows);
    }

    /** Returns one line that says what safe mode still waits for. */
    static String formatProgress(ServerStatus status) {
        List<String> parts = new ArrayList<>();
        parts.add("Safe mode is " + formatSafeMode(status) + " on " + status.getServer() + " ("
                + formatName(status.getRole().name()) + ")");
        status.getExitConditionsList().stream()
                .filter(condition -> !condition.getMet())
                .forEach(condition -> parts.add(condition.getName() + ": " + condition.getDetail()));
        if (status.getAwaitedNodesCount() > 0) {
            parts.add("awaiting " + formatRacks(status));
        }
        return Text.escape(String.join("; ", parts));
    }

    static String formatCoverage(ServerStatus status) {
        return "%s of %s blocks; %s without a reported replica"
                .formatted(
                        Text.formatPercent(status.getCoverage()),
                        Text.formatCount(status.getBlockCount()),
                        Text.formatCount(status.getUnreportedBlocks()));
    }

    static String formatRacks(ServerStatus status) {
        return Text.abbreviateNames(status.getAwaitedRacksList().stream()
                .map(rack -> "%s (%d of %d nodes)"
                        .formatted(rack.getRack(), rack.getAwaitedNodeCount(), rack.getNodeCount()))
                .toList());
    }

    private static void addRepairRows(ServerStatus status, List<List<String>> rows) {
        RepairProgress repair = status.getRepair();
        rows.add(List.of(
                "Repair",
                "%s under-replicated blocks, %s to copy, %s copies running%s"
                        .formatted(
                                Text.formatCount(status.getUnderReplicatedBlocks()),
                                Text.formatBytes(repair.getMissingBytes()),
                                Text.formatCount(repair.getActiveCopyCount()),
                                repair.hasDeadlineMillis()
                                        ? "; complete within " + Text.formatMillis(repair.getDeadlineMillis())
                                        : "")));
        if (repair.getHeldBlocks() > 0 || repair.getOperatorRequired()) {
            String release = repair.hasHeldForMillis()
                    ? "for at most " + Text.formatMillis(repair.getHeldForMillis())
                    : "until they return or an operator declares them lost";
            rows.add(List.of(
                    "Repair gate",
                    "holds back %s blocks (%s) for the awaited nodes, %s"
                            .formatted(
                                    Text.formatCount(repair.getHeldBlocks()),
                                    Text.formatBytes(repair.getHeldBytes()),
                                    release)));
        }
        rows.add(List.of(
                "Orders",
                "%s copies and %s deletes since this server became active"
                        .formatted(
                                Text.formatCount(status.getCopyOrderCount()),
                                Text.formatCount(status.getDeleteOrderCount()))));
    }

    private static String formatSafeMode(ServerStatus status) {
        if (!status.getSafeMode()) {
            return "OFF";
        }
        return status.hasEstimatedSafeModeMillis()
                ? "ON, about " + Text.formatMillis(status.getEstimatedSafeModeMillis()) + " left"
                : "ON";
    }

    private static String formatCondition(ExitCondition condition) {
        return (condition.getMet() ? "[met]     " : "[waiting] ") + condition.getName() + ": " + condition.getDetail();
    }

    private static String formatName(String constantName) {
        return constantName.toLowerCase(Locale.ROOT);
    }
}
