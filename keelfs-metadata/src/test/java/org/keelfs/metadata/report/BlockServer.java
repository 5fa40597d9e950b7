package org.keelfs.metadata.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.keelfs.core.config.ConfigKey;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.block.BlockListener;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.ReplicaLocations;
import org.keelfs.metadata.block.ReplicaScanner;
import org.keelfs.metadata.block.ReplicaUpdater;
import org.keelfs.metadata.checkpoint.DurableState;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.history.ChangeHistory;
import org.keelfs.metadata.membership.HeartbeatServer;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.membership.RosterMonitor;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.safemode.RollbackDetector;
import org.keelfs.metadata.safemode.SafeMode;
import org.keelfs.metadata.table.HeapTableMemory;
import org.keelfs.metadata.upgrade.UpgradeSettings;
import org.keelfs.sim.SimulatedNode;

/** A simulated metadata server without a namespace, whose journal is a list that servers share. */
public final class BlockServer implements EditLog {
    public static final long BLOCK_LENGTH = 1000;

    public final SimulatedNode machine;
    public final Map<Long, Long> lastTransactionIdsByEpoch = new HashMap<>();
    public final BlockTable blocks = new BlockTable(new HeapTableMemory(1 << 20));
    public final Roster roster = new Roster();
    public final ReplicaLocations locations = new ReplicaLocations(blocks, roster::getNodeIndexOfVolume);
    public final VolumeAccounting accounting = new VolumeAccounting(roster);
    public final Liveness liveness;
    public final SafeMode safeMode;
    public final ReportServer reportServer;

    /** The blocks of which a current replica was lost or removed. */
    public final LongList witnessedLosses = new LongArrayList();

    public RosterMonitor monitor;
    public RollbackDetector rollbackDetector;

    /** How long a chunk seems to take, because a simulated task takes no time. */
    Duration chunkTime = Duration.ZERO;

    private final NodeRuntime runtime;
    private final Configuration configuration;
    private final EventLoop applyLoop;
    private final ReplicaUpdater updater = new ReplicaUpdater(blocks, locations);
    private final HeartbeatServer heartbeatServer;
    private final List<Consumer<BlockServer>> journal;
    private int appliedCount;
    private long epoch;
    private long epochId;
    private boolean deposed;
    private boolean open = true;

    /** Starts a process that listens, and has loaded nothing yet. */
    public BlockServer(SimulatedNode machine, List<Consumer<BlockServer>> journal, Map<String, String> settings) {
        this.machine = machine;
        this.journal = journal;
        runtime = machine.start();
        // A scripted node does not wait for acknowledgements.
        ConfigKey<Integer> windowKey = ReportServerSettings.CHUNK_WINDOW;
        configuration = Configuration.of(settings).with(windowKey, settings.getOrDefault(windowKey.name(), "256"));
        applyLoop = runtime.getEventLoop("apply");
        liveness = new Liveness(configuration, roster);
        safeMode = new SafeMode(configuration, runtime.getClock(), applyLoop, blocks, locations);
        heartbeatServer = new HeartbeatServer(runtime, roster, liveness);
        ReplicaScanner scanner = new ReplicaScanner(runtime, blocks, locations);
        reportServer = new ReportServer(
                createReportRuntime(),
                configuration,
                applyLoop,
                roster,
                liveness,
                accounting,
                locations,
                updater,
                scanner,
                new HeapTableMemory(1 << 16));
        blocks.addListener(new BlockListener() {
            @Override
            public void onCurrentReplicaLost(long blockId) {
                witnessedLosses.add(blockId);
            }
        });
        try {
            heartbeatServer.listen(machine.getAddress());
            reportServer.listen(machine.getAddress());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Replays the journal, and becomes a standby that replays more only when told to. */
    public BlockServer load() {
        startReports();
        return catchUp();
    }

    /** The first half of {@link #load}. */
    public BlockServer startReports() {
        reportServer.onBlocksLoaded();
        safeMode.onBlocksLoaded();
        return this;
    }

    /** The second half of {@link #load}. */
    public BlockServer catchUp() {
        replay();
        safeMode.onCaughtUp();
        return this;
    }

    /** Takes over the state of {@code source} as a checkpoint does. */
    public void loadCheckpoint(BlockServer source) throws InvalidProtocolBufferException {
        var table = source.blocks.getTables().getFirst();
        var target = blocks.getTables().getFirst().prepareLoad(table.getChunkCount());
        target.copyFrom(table.getReadOnlySegment().asSlice(0, target.byteSize()));
        for (int index = 0; index < getDurableComponents().size(); index++) {
            getDurableComponents()
                    .get(index)
                    .loadSection(source.getDurableComponents().get(index).saveSection());
        }
        appliedCount = source.appliedCount;
    }

    public List<DurableState> getDurableComponents() {
        return List.of(blocks, roster, safeMode);
    }

    public void replay() {
        while (appliedCount < journal.size()) {
            journal.get(appliedCount++).accept(this);
        }
    }

    public BlockServer promote(long newEpoch) {
        replay();
        epoch = newEpoch;
        epochId = runtime.createRandom().nextLong(1, Long.MAX_VALUE);
        rollbackDetector = new RollbackDetector(
                applyLoop,
                this,
                appliedCount,
                safeMode,
                new ChangeHistory(blocks.getUndoLog()),
                blocks.getStampCounter(),
                updater,
                heartbeatServer);
        monitor = new RosterMonitor(
                runtime,
                configuration,
                applyLoop,
                this,
                blocks.getFeatureVersion(),
                roster,
                liveness,
                accounting,
                heartbeatServer,
                rollbackDetector::createAnnouncement);
        monitor.start();
        reportServer.setEditLog(this);
        return this;
    }

    /** Loses the journal's majority without noticing. */
    public void depose() {
        deposed = true;
    }

    /** Refuses further records and still commits, as the log does during a handover. */
    public void beginHandover() {
        open = false;
        monitor.close();
    }

    /** Journals and applies a change of the block table. */
    public void changeBlocks(Consumer<BlockTable> change) {
        journal.add(server -> change.accept(server.blocks));
        replay();
    }

    public long allocateBlock(int... memberNodeIndexes) {
        List<Long> blockIds = new ArrayList<>();
        changeBlocks(table -> blockIds.add(table.allocate(1, 3, BlockTable.NO_BLOCK, memberNodeIndexes)));
        return blockIds.getFirst();
    }

    /** Adds a closed block, and puts a finalized replica into the first volume of each of {@code holders}. */
    public long writeBlock(ScriptedNode... holders) {
        long blockId = allocateBlock();
        long stamp = blocks.getStamp(blockId);
        changeBlocks(table -> table.close(blockId, stamp, BLOCK_LENGTH));
        Arrays.stream(holders).forEach(node -> node.finalizeReplica(0, blockId, stamp, BLOCK_LENGTH));
        return blockId;
    }

    public long issueStamp(long blockId) {
        changeBlocks(table -> table.issueStamp(blockId));
        return blocks.getLastIssuedStamp(blockId);
    }

    public int getNodeIndex(ScriptedNode node) {
        return roster.findNode(node.getName()).index();
    }

    public List<String> getHolders(long blockId) {
        return IntStream.of(locations.getCurrentNodes(blockId))
                .mapToObj(nodeIndex -> roster.getNode(nodeIndex).name())
                .sorted()
                .toList();
    }

    /** Checks the incrementally kept block counts against a recount. */
    public void verifyCoverage(Set<Long> declaredLostBlockIds) {
        long[] expectedBlockIds = IntStream.range(0, blocks.getSlotCount())
                .mapToLong(blocks::getBlockIdAt)
                .filter(blockId ->
                        blocks.exists(blockId) && !blocks.isOpen(blockId) && !declaredLostBlockIds.contains(blockId))
                .toArray();
        assertThat(blocks.getExpectedBlockCount()).isEqualTo(expectedBlockIds.length);
        assertThat(locations.getCoveredBlockCount())
                .isEqualTo(Arrays.stream(expectedBlockIds)
                        .filter(blockId -> !getHolders(blockId).isEmpty())
                        .count());
    }

    @Override
    public long append(EditRecord.Builder builder) {
        assertThat(open).as("the epoch is open").isTrue();
        EditRecord record = builder.build();
        journal.add(server -> {
            if (record.hasRoster()) {
                server.roster.apply(record.getRoster());
            } else {
                server.safeMode.apply(record.getSafeMode());
            }
        });
        replay();
        return appliedCount;
    }

    @Override
    public void runWhenCommitted(Runnable action) {
        if (!deposed) {
            applyLoop.execute(action);
        }
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public FeatureVersion getFeatureVersion() {
        FeatureVersion version = new FeatureVersion();
        version.raiseTo(configuration.get(UpgradeSettings.INITIAL_FEATURE_VERSION));
        return version;
    }

    @Override
    public long getEpoch() {
        return epoch;
    }

    @Override
    public long getEpochId() {
        return epochId;
    }

    @Override
    public long getLastTransactionBound(long earlierEpoch) {
        return lastTransactionIdsByEpoch.getOrDefault(earlierEpoch, Long.MAX_VALUE);
    }

    @Override
    public long getLastAppliedTransactionId() {
        return appliedCount;
    }

    @Override
    public long getCommittedTransactionId() {
        return appliedCount;
    }

    private NodeRuntime createReportRuntime() {
        Clock clock = new Clock() {
            @Override
            public long nowNanos() {
                boolean beginsChunk = chunkTime.isPositive()
                        && StackWalker.getInstance()
                                .walk(frames -> frames.limit(2)
                                        .anyMatch(frame -> frame.getMethodName().equals("beginChunk")));
                return runtime.getClock().nowNanos() - (beginsChunk ? chunkTime.toNanos() : 0);
            }

            @Override
            public long wallTimeMillis() {
                return runtime.getClock().wallTimeMillis();
            }
        };
        return (NodeRuntime) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {NodeRuntime.class},
                (_, method, arguments) ->
                        method.getReturnType() == Clock.class ? clock : method.invoke(runtime, arguments));
    }
}
