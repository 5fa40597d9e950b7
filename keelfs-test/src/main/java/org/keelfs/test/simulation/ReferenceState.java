package org.keelfs.test.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.keelfs.test.simulation.Violations.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.namespace.proto.AppendEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.TruncateEdit;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.proto.CallIdentity;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.server.MetadataState;

/** The metadata as of the committed log, with the history that replies and orders are checked against. */
final class ReferenceState {
    /** What a path named from {@code sequence} on. A missing file has id 0. */
    record FileView(long sequence, long fileId, boolean open, List<BlockVersion> blocks) {}

    final MetadataState state;
    final SnapshotChecker snapshots;
    final ScheduleChecker schedules = new ScheduleChecker();
    final CompactionChecker compactions;
    private final Map<Long, BlockFacts> factsByBlockId = new LinkedHashMap<>();
    private final Map<Integer, String> writersByInode = new HashMap<>();
    private final Set<CallIdentity> effectiveCalls = new HashSet<>();
    private final Map<String, List<FileView>> viewsByPath = new LinkedHashMap<>();
    private long recordCount;

    ReferenceState(SimulatedCluster cluster, List<String> paths) {
        NodeRuntime runtime = cluster.clientMachine.getRuntime();
        state = MetadataState.createEmpty(
                cluster.configuration,
                runtime.getClock(),
                runtime.getEventLoop("reference"),
                new SmallTableMemory(cluster.maxTableBytes));
        snapshots = new SnapshotChecker(state, this::getFacts);
        compactions = new CompactionChecker(cluster, state.namespace());
        paths.forEach(path -> viewsByPath.put(path, new ArrayList<>(List.of(new FileView(0, 0, false, List.of())))));
    }

    long getRecordCount() {
        return recordCount;
    }

    BlockFacts getFacts(long blockId) {
        BlockFacts facts = factsByBlockId.get(blockId);
        check(facts != null, "I1: no committed record has issued block %d", blockId);
        return requireNonNull(facts);
    }

    List<BlockFacts> getLiveBlocks() {
        return factsByBlockId.values().stream()
                .filter(facts -> state.blocks().exists(facts.blockId))
                .toList();
    }

    boolean hasTakenEffect(CallIdentity call) {
        return effectiveCalls.contains(call);
    }

    /** Returns everything that {@code path} has named since {@code sequence} records were committed, newest first. */
    List<FileView> getViewsSince(String path, long sequence) {
        List<FileView> views = requireNonNull(viewsByPath.get(path));
        int firstIndex = views.size() - 1;
        while (views.get(firstIndex).sequence() > sequence) {
            firstIndex--;
        }
        return views.subList(firstIndex, views.size()).reversed();
    }

    FileView getView(String path) {
        return getViewsSince(path, recordCount).getFirst();
    }

    /** Returns the names of an open block's pipeline members. */
    List<String> getMembers(long blockId) {
        return Arrays.stream(state.blocks().getMembers(blockId))
                .mapToObj(index -> state.roster().getNode(index).name())
                .toList();
    }

    BlockVersion getVersion(long blockId) {
        return new BlockVersion(
                blockId, state.blocks().getStamp(blockId), state.blocks().getLength(blockId));
    }

    void applyRecord(EditRecord record) {
        NamespaceEdit edit = record.getNamespace();
        if (record.hasCall() && !edit.hasFenceCall()) {
            check(effectiveCalls.add(record.getCall()), "I4: a call took effect twice: %s", record);
        }
        if (record.hasNamespace() && !edit.hasFenceCall() && !edit.hasPartialOpen() && !edit.hasPostponeCompaction()) {
            check(state.safeMode().getStatus().manualEntry() == null, "P2: a change in safe mode: %s", record);
        }
        checkStream(record);
        endWriter(edit);
        List<BlockVersion> blocksBeforeCut =
                edit.hasTruncate() ? getBlocks(edit.getTruncate().getInode()) : null;
        if (edit.hasCompactObject()) {
            compactions.checkCompaction(edit.getCompactObject(), () -> state.apply(record));
        } else {
            state.apply(record);
        }
        recordCount++;
        if (blocksBeforeCut != null) {
            checkCut(edit.getTruncate(), blocksBeforeCut);
        }
        getLiveBlocks().stream()
                .filter(facts -> state.blocks().isSealed(facts.blockId))
                .forEach(facts -> facts.seal(state.blocks().getLength(facts.blockId)));
        beginWriter(edit, record.getCall().getClientIdLow());
        if (record.hasNamespace()) {
            getLiveBlocks()
                    .forEach(facts -> facts.lowestReplication =
                            Math.min(facts.lowestReplication, state.blocks().getReplication(facts.blockId)));
        }
        for (int volumeIndex : record.getRoster().getLost().getVolumeIndexesList()) {
            String nodeName = state.roster()
                    .getNode(state.roster().getNodeIndexOfVolume(volumeIndex))
                    .name();
            getLiveBlocks().forEach(facts -> facts.unreliableNodes.add(nodeName));
        }
        if (record.hasNamespace()) {
            viewsByPath.forEach(this::updateViews);
            snapshots.observeEdit(edit);
            schedules.observeRecord(
                    record, state.namespace().getSnapshots().getCatalog().getLastId());
        }
    }

    /** Checks that a truncate has kept the ids and stamps of the surviving blocks, and sealed one that it has cut. */
    private void checkCut(TruncateEdit edit, List<BlockVersion> oldBlocks) {
        List<BlockVersion> expectedBlocks = new ArrayList<>();
        long remainingLength = edit.getNewLength();
        for (BlockVersion block : oldBlocks) {
            long length = Math.min(block.length(), remainingLength);
            remainingLength -= length;
            if (length > 0) {
                expectedBlocks.add(new BlockVersion(block.blockId(), block.generation(), length));
                check(
                        length == block.length() || state.blocks().isSealed(block.blockId()),
                        "I6: %s was cut, but not sealed",
                        block);
            }
        }
        List<BlockVersion> newBlocks = getBlocks(edit.getInode());
        check(newBlocks.equals(expectedBlocks), "P1: a truncate left %s, not %s", newBlocks, expectedBlocks);
    }

    /** Checks that a writer's record comes from the stream that opened the file last. */
    private void checkStream(EditRecord record) {
        NamespaceEdit edit = record.getNamespace();
        int inode = switch (edit.getChangeCase()) {
            case ADD_BLOCK -> edit.getAddBlock().getInode();
            case ABANDON_BLOCK -> edit.getAbandonBlock().getInode();
            case FSYNC -> edit.getFsync().getInode();
            case ISSUE_GENERATION -> edit.getIssueGeneration().getInode();
            case UPDATE_PIPELINE -> edit.getUpdatePipeline().getInode();
            default -> 0;
        };
        // The server itself closes and reopens an idle block.
        if (inode != 0
                && edit.getAbandonBlock().getKeptLength() == 0
                && edit.getIssueGeneration().getReopenedMembersCount() == 0) {
            String clientName = requireNonNull(state.namespace().getLeases().findLease(inode))
                    .getClientName();
            check(
                    BlockFacts.formatStreamName(clientName, record.getCall().getClientIdLow())
                            .equals(writersByInode.get(inode)),
                    "P1: a stream that has lost its lease changed the file: %s",
                    record);
        }
    }

    /** Runs before an edit is applied. */
    private void endWriter(NamespaceEdit edit) {
        switch (edit.getChangeCase()) {
            case ADD_BLOCK ->
                closeOpenBlock(edit.getAddBlock().getInode(), edit.getAddBlock().getPreviousLength());
            case CLOSE ->
                closeOpenBlock(edit.getClose().getInode(), edit.getClose().getLastLength());
            // The writer of an idle block has not ended.
            case ABANDON_BLOCK -> {
                if (edit.getAbandonBlock().getKeptLength() == 0) {
                    closeOpenBlock(edit.getAbandonBlock().getInode(), 0);
                }
            }
            case FINISH_RECOVERY ->
                closeOpenBlock(
                        edit.getFinishRecovery().getInode(),
                        edit.getFinishRecovery().getLastLength());
            default -> {}
        }
    }

    private void closeOpenBlock(int inode, long length) {
        long blockId = state.namespace().getFileBlocks().getLastBlock(inode);
        if (blockId != BlockTable.NO_BLOCK && state.blocks().isOpen(blockId)) {
            getFacts(blockId).endWriter(length, getMembers(blockId));
        }
    }

    /** Runs after an edit is applied. */
    private void beginWriter(NamespaceEdit edit, long clientId) {
        long newId = state.namespace().getLastOutcome().id();
        switch (edit.getChangeCase()) {
            case CREATE ->
                writersByInode.put(
                        state.namespace().getInodes().findInode(newId),
                        BlockFacts.formatStreamName(edit.getCreate().getClientName(), clientId));
            case ADD_BLOCK ->
                addBlock(
                        newId,
                        requireNonNull(writersByInode.get(edit.getAddBlock().getInode())));
            case APPEND -> {
                AppendEdit append = edit.getAppend();
                String streamName = BlockFacts.formatStreamName(append.getClientName(), clientId);
                writersByInode.put(append.getInode(), streamName);
                if (append.getMembersCount() > 0) {
                    getFacts(state.namespace().getFileBlocks().getLastBlock(append.getInode()))
                            .beginWriter(streamName);
                }
            }
            default -> {}
        }
    }

    private void addBlock(long blockId, String writer) {
        BlockFacts facts = new BlockFacts(blockId, state.blocks().getReplication(blockId));
        facts.beginWriter(writer);
        check(factsByBlockId.put(blockId, facts) == null, "I6: block id %d was issued twice", blockId);
    }

    private void updateViews(String path, List<FileView> views) {
        byte[] name = path.getBytes(UTF_8);
        int inode = state.namespace().getTree().findChild(DirectoryTree.ROOT, name, 1, name.length);
        long fileId = inode == 0 ? 0 : state.namespace().getInodes().getFileId(inode);
        boolean open = state.namespace().isOpenForWriting(inode);
        List<BlockVersion> blocks = inode == 0 ? List.of() : getBlocks(inode);
        FileView last = views.getLast();
        if (last.fileId() != fileId || last.open() != open || !last.blocks().equals(blocks)) {
            views.add(new FileView(recordCount, fileId, open, blocks));
        }
    }

    private List<BlockVersion> getBlocks(int inode) {
        List<BlockVersion> blocks = new ArrayList<>();
        for (long blockId = state.namespace().getFileBlocks().getFirstBlock(inode);
                blockId != BlockTable.NO_BLOCK;
                blockId = state.blocks().getNext(blockId)) {
            blocks.add(state.namespace().getFileBlocks().getVersion(blockId));
        }
        return blocks;
    }
}
