package org.keelfs.test.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A small, wrong edit of a production source file, which the simulator must catch.
 *
 * @param correctCode occurs once in the file, with any spacing
 */
record PlantedBug(String description, String className, String correctCode, String wrongCode) {
    static final List<PlantedBug> ALL = List.of(
            new PlantedBug(
                    "The journal skips its sync",
                    "journal.log.SegmentFiles",
                    "currentFile.sync(); syncedBytes = writtenBytes; }",
                    "syncedBytes = writtenBytes; }"),
            new PlantedBug(
                    "The feed omits a close by lease recovery",
                    "metadata.namespace.EventRecorder",
                    "addLengthEvent(edit.getFinishRecovery().getInode(), ChangeEvent.Type.CLOSE);",
                    "{}"),
            new PlantedBug(
                    "The feed hides an eviction",
                    "metadata.namespace.events.ChangeFeed",
                    "Math.max(txid, getCompleteAfterTxid(watchId))",
                    "getCompleteAfterTxid(watchId)"),
            new PlantedBug(
                    "A minority of the journal commits",
                    "journal.client.QuorumWriter",
                    "values[values.length - links.getMajority()]",
                    "values[values.length - 1]"),
            new PlantedBug(
                    "An election adopts any log",
                    "journal.client.Election",
                    "Positions.max(bestPosition, promise.getLast())",
                    "promise.getLast()"),
            new PlantedBug(
                    "A journal node votes with an empty or old disk",
                    "journal.node.LogReplica",
                    "!state.getRecovering() && !durablyRecovering && !hasUncommittedDamage()",
                    "true"),
            new PlantedBug(
                    "A journal node accepts an old epoch",
                    "journal.node.LogService",
                    "append.getEpoch() < replica.getPromisedEpoch()",
                    "false"),
            new PlantedBug(
                    "A journal node hides its promise from an old epoch",
                    "journal.node.LogService",
                    ".setPromisedEpoch(replica.getPromisedEpoch())",
                    ".setPromisedEpoch(append.getEpoch())"),
            new PlantedBug(
                    "A restarted journal node is trusted",
                    "journal.client.Election",
                    "verifiedCount >= links.getMajority() || awaitedCount == 0",
                    "true"),
            new PlantedBug(
                    "An election ignores the watermark position",
                    "journal.client.Election",
                    "&& !Positions.isBefore(bestPosition, report.getWatermark())",
                    ""),
            new PlantedBug(
                    "A commit does not wait for the watermark",
                    "journal.client.QuorumWriter",
                    "Math.min(majorityId, Math.max(unanimousId, watermarkId))",
                    "majorityId"),
            new PlantedBug(
                    "Replies do not wait for the commit",
                    "metadata.server.CommitGate",
                    "editLog.runWhenCommitted(this);",
                    "run();"),
            new PlantedBug(
                    "Reads do not wait for a journal round",
                    "journal.client.EpochAppender",
                    "writer.runWhenConfirmed(",
                    "((java.util.concurrent.Executor) Runnable::run).execute("),
            new PlantedBug(
                    "Reads do not wait for the records that they saw",
                    "metadata.server.CallDispatcher",
                    "result.transactionId() > committedId",
                    "false"),
            new PlantedBug(
                    "Orders do not wait for the commit",
                    "metadata.order.OrderDispatcher",
                    "editLog.runWhenCommitted(",
                    "((java.util.concurrent.Executor) Runnable::run).execute("),
            new PlantedBug(
                    "An undo keeps the issued stamps",
                    "metadata.block.BlockTable",
                    "stamps.restoreLastStamp(oldLastStamp);",
                    ""),
            new PlantedBug(
                    "A retry runs again",
                    "metadata.namespace.service.NamespaceService",
                    "attempts.findEarlierOutcome(call);",
                    "null;"),
            new PlantedBug(
                    "A call passes for the retry of another request",
                    "metadata.retry.RetryCache",
                    "mayBeEqual(outcomeRing.getRequestHash(row), call.getRequestHash())",
                    "true"),
            new PlantedBug(
                    "A call is not fenced after its first attempt",
                    "metadata.namespace.call.CallAttempts",
                    "appendFence(call, identity, getRetryCount(call));",
                    "if (getRetryCount(call) != 0) { appendFence(call, identity, getRetryCount(call)); }"),
            new PlantedBug(
                    "A request is bound to no router",
                    "metadata.retry.RetryCache",
                    "routerBindings.bindRequest(row, call);",
                    ""),
            new PlantedBug(
                    "An attempt outlasts the outcome of its duplicate",
                    "metadata.retry.RetryCache",
                    "getPosition() - position > getCapacity() / 2",
                    "false"),
            new PlantedBug(
                    "A call is not fenced after a refusal",
                    "metadata.namespace.call.CallAttempts",
                    "appendFence(call, identity, retryCount - 1);",
                    ""),
            new PlantedBug(
                    "Safe mode allows changes",
                    "metadata.namespace.service.NamespaceService",
                    "safeModeReason != null",
                    "false"),
            new PlantedBug(
                    "A checkpoint omits the leases",
                    "metadata.namespace.NamespaceState",
                    "capturedLeases::get",
                    "() -> capturedLeases.get().limit(0)"),
            new PlantedBug(
                    "A reply ends before an unreported block",
                    "metadata.namespace.location.ReaderLocations",
                    "if (awaitedBlock != null) {",
                    "located = located.withBlocks(located.blocks().stream().takeWhile(b -> !b.nodes().isEmpty())"
                            + ".toList(), null); if (awaitedBlock != null && located.blocks().isEmpty()) {"),
            new PlantedBug(
                    "A partial open is not journaled",
                    "metadata.namespace.location.PartialOpenLog",
                    "if (isForgotten(key) ||",
                    "if (true ||"),
            new PlantedBug(
                    "A partial open is forgotten without a trace",
                    "metadata.namespace.PartialOpenTable",
                    "index.removeRow(row);",
                    "index.removeRow(row); if (row > 0) return;"),
            new PlantedBug(
                    "A later range ignores the opened version",
                    "metadata.namespace.location.PartialStreams",
                    "if (openedVersion == computeVersion(file)) {",
                    "if (openedVersion != NO_VERSION) {"),
            new PlantedBug(
                    "Go and Rust read a replacement with the old length",
                    "hdfs.reader.ReaderTracker",
                    "lengths.checkRead(",
                    "if (located.fileId() == 0) lengths.checkRead("),
            new PlantedBug(
                    "A stream does not wait for an unreported block",
                    "metadata.namespace.location.ReportProgress",
                    "boolean mayBeUnreported(BlockVersion block) {",
                    "boolean mayBeUnreported(BlockVersion block) { if (true) { return false; }"),
            new PlantedBug(
                    "A reader trusts no single member of an append",
                    "metadata.recovery.AnswerClassifier",
                    "? answer.isUsable() : answer.isComplete()",
                    "? answer.isUsable() : answer.isComplete() && !block.mayAppendWithoutNewStamp()"),
            new PlantedBug(
                    "A stale replica counts",
                    "metadata.block.ReplicaLocations",
                    "replica.isFinalized() && rows.matches(slot, blockId, replica.stamp(), replica.length())",
                    "replica.isFinalized()"),
            new PlantedBug(
                    "A trim skips the survivor check",
                    "metadata.replication.ReplicaTrimmer",
                    "confirmedNodes.length == trim.survivors().length &&",
                    ""),
            new PlantedBug(
                    "An append uses a decommissioned node",
                    "metadata.namespace.location.PipelineHolders",
                    "int[] nodes = (countResponsive(cluster, staying) >= replication ? staying : selected).toIntArray();",
                    "int[] nodes = holders;"),
            new PlantedBug(
                    "An undo keeps an ACL",
                    "metadata.namespace.AclTable",
                    "undoLog.addAction(() -> addReferences(aclId, acl, user, -delta));",
                    ""),
            new PlantedBug(
                    "An undo keeps a quota",
                    "metadata.namespace.QuotaTable",
                    "undoLog.addAction(() -> setQuota(directory, oldQuota));",
                    ""),
            new PlantedBug(
                    "A restart loses the quotas",
                    "metadata.namespace.NamespaceState",
                    "quotas.loadQuotas(section.getQuotasList());",
                    ""),
            new PlantedBug(
                    "The trash ages by the wall clock",
                    "metadata.namespace.call.ServingClock",
                    "servingNanos / 1_000_000",
                    "clock.wallTimeMillis() - startWallMillis"),
            new PlantedBug(
                    "Repair ignores its running copies",
                    "metadata.replication.RepairQueue",
                    "attempt == Attempt.STARTED && unorderedCount > 1",
                    "attempt == Attempt.STARTED && (expectedNodes.addAll(copies.getTargetNodes(blockId)) && startCopy(expectedNodes, counts, RackChoice.BEST) == null || unorderedCount > 1)"),
            new PlantedBug(
                    "Repair ignores the roster",
                    "metadata.replication.BlockAssessment",
                    "if (possibleHolders.isEmpty()) {",
                    "if (true) {"),
            new PlantedBug(
                    "Recovery takes an unreachable member for empty",
                    "metadata.recovery.OpenBlockLength",
                    "!answer.hasAnswered() && answer.kind() != Kind.LOST",
                    "false"),
            new PlantedBug(
                    "Recovery takes a lost member for empty",
                    "metadata.recovery.OpenBlockLength",
                    "lossRisk != null",
                    "false"),
            new PlantedBug(
                    "Recovery trusts a single restarted member",
                    "metadata.recovery.OpenBlockLength",
                    "answerCount < block.getWitnessCount()",
                    "answerCount == 0"),
            new PlantedBug(
                    "Recovery takes a corrupt replica for empty",
                    "metadata.recovery.OpenBlockLength",
                    "lossRisk != null",
                    "lossRisk != null && !(block.savedLength() == 0 && answers.stream().allMatch(MemberAnswer::hasAnswered))"),
            new PlantedBug(
                    "Recovery trusts a replica from before an append",
                    "metadata.recovery.AnswerClassifier",
                    "mayPredateAppend && !continuous",
                    "false"),
            new PlantedBug(
                    "A fenced stream recovers its successor's pipeline",
                    "metadata.namespace.write.PipelineCalls",
                    "block.generation() < committed.generation()",
                    "false"),
            new PlantedBug(
                    "A fenced stream without a block passes for its successor",
                    "metadata.namespace.write.LeaseManager",
                    "inode != 0 && fileId != 0",
                    "false"),
            new PlantedBug(
                    "A pipeline update records Rust's buffered length",
                    "metadata.namespace.write.PipelineCalls",
                    "length = blocks.getLength(blockId);",
                    ""),
            new PlantedBug(
                    "A pipeline update commits a stamp that no replica has",
                    "metadata.namespace.write.PipelineCalls",
                    "checkReplicasResumed(lease, newBlock, members);",
                    ""),
            new PlantedBug(
                    "The setup of an append reopens a closed block's replica",
                    "storage.volume.DiskReplicaStore",
                    "new DeferredAppendWriter(replica, opener)",
                    "opener.run()"),
            new PlantedBug(
                    "A short replica of a sealed block is current",
                    "metadata.block.SealedBlocks",
                    "&& replica.length() >= rows.getLength(slot)",
                    ""),
            new PlantedBug(
                    "A copy of a sealed block needs a source of its length",
                    "storage.copy.IncomingCopy",
                    ".setSealed(version.getSealed())",
                    ""),
            new PlantedBug(
                    "An old replica of a sealed block is current",
                    "metadata.block.SealedBlocks",
                    ": replica.stamp() >= rows.getStamp(slot)",
                    ": true"),
            new PlantedBug(
                    "A Go writer closes a block that no replica has",
                    "metadata.namespace.write.PipelineCalls",
                    "!completions.isOpenBlockFinalized(lease, previousLength)",
                    "false"),
            new PlantedBug(
                    "Recovery commits below the minimum count",
                    "metadata.recovery.ReplicaFinalizer",
                    "holders.size() < block.minReplicaCount()",
                    "false"),
            new PlantedBug(
                    "A range sweep attaches replicas to a row that has changed",
                    "metadata.block.RangeUpdater",
                    "rows.computeHash(firstSlot + offset) == rowHashes[offset]",
                    "true"),
            new PlantedBug(
                    "A range sweep undoes a later change",
                    "metadata.block.RangeGroups",
                    "chunks.hasChangeBetween(tag, slots[0], slots[size - 1])",
                    "false"),
            new PlantedBug(
                    "Changes are applied during a range sweep",
                    "metadata.report.NodeReportStream",
                    "|| sweepChunks.isSweepRunning()",
                    ""),
            new PlantedBug(
                    "A storage node accepts an old epoch",
                    "storage.order.OrderReceiver",
                    "!positionStore.observePosition(order.getNamespaceId(), position)",
                    "!positionStore.observePosition(order.getNamespaceId(), position) && false"),
            new PlantedBug(
                    "A replica is not synced",
                    "storage.volume.OpenReplica",
                    "header.writeSlot(file); file.sync();",
                    "header.writeSlot(file);"),
            new PlantedBug(
                    "A replica's directory entry is not synced",
                    "storage.volume.Volume",
                    "disk.syncDirectory(layout.getBlockDirectory(blockId));",
                    ""));

    /** Returns the source file, whose module is named by the first part of {@code className}. */
    Path getSourceFile(Path projectDirectory) {
        String module = "keelfs-" + className.substring(0, className.indexOf('.'));
        return projectDirectory.resolve(module, "src/main/java/org/keelfs", className.replace('.', '/') + ".java");
    }

    /** Returns the source with the bug in it. */
    String editSource(Path projectDirectory) throws IOException {
        Pattern pattern = Pattern.compile(
                Arrays.stream(correctCode.split(" ")).map(Pattern::quote).collect(Collectors.joining("\\s*")));
        Matcher matcher = pattern.matcher(Files.readString(getSourceFile(projectDirectory)));
        long matchCount = matcher.results().count();
        if (matchCount != 1) {
            throw new IllegalStateException(
                    className + " contains '" + correctCode + "' " + matchCount + " times, not once");
        }
        return matcher.replaceFirst(Matcher.quoteReplacement(wrongCode));
    }
}
