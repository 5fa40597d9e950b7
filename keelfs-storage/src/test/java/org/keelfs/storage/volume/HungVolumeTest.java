package org.keelfs.storage.volume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelfs.storage.volume.StoreFixture.assertRefused;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.core.disk.HeldDirectory;
import org.keelfs.core.netty.ProcessRuntime;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.storage.order.proto.SavedLogPosition;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaException.Reason;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.storage.replica.VolumeState;
import org.keelfs.storage.replica.VolumeStatus;

/** Real threads on a disk whose calls block, which the simulator cannot do. */
@Timeout(120)
final class HungVolumeTest {
    private static final byte[] CONTENTS = StoreFixture.createBytes(1, 10_000);
    private static final Path HUNG_VOLUME = Path.of("/volume-0");
    private static final List<Path> DIRECTORIES = List.of(HUNG_VOLUME, Path.of("/volume-1"));
    private static final Configuration CONFIGURATION =
            StoreFixture.CONFIGURATION.with(VolumeSettings.DISK_TIMEOUT, "1s");

    private final SimulatedDisk files = new SimulatedDisk(new SplittableRandom(1));
    private final Semaphore blockedCalls = new Semaphore(0);
    private volatile CountDownLatch hangEnd = new CountDownLatch(0);
    private volatile boolean hangsOnlyInSync;
    private final AtomicInteger failedReadCount = new AtomicInteger();
    private ProcessRuntime process;
    private NodeRuntime runtime;
    private DiskReplicaStore store;

    @BeforeEach
    void formatVolumes() throws IOException {
        process = new ProcessRuntime("test", new ClusterSecret("the secret of this test"));
        Disk disk = createBlockingProxy(Disk.class, files, Path.of("/"));
        runtime = (NodeRuntime) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {NodeRuntime.class},
                (_, method, arguments) ->
                        method.getName().equals("getDisk") ? disk : method.invoke(process, arguments));
        VolumeFormatter.format(runtime, CONFIGURATION, DIRECTORIES);
    }

    @AfterEach
    void stopThreads() {
        hangEnd.countDown();
        process.close();
    }

    @Test
    void isolatesHungVolumeAndReopensItAfterItsCallsHaveEnded() throws Exception {
        store = DiskReplicaStore.open(runtime, CONFIGURATION, DIRECTORIES);
        waitForStates(VolumeState.HEALTHY, VolumeState.HEALTHY);
        ReplicaWriter writer = store.createReplica(1, 1, ChecksumFormat.DEFAULT);
        StoreFixture.writeAll(writer, CONTENTS);
        writer.sync();
        Executor pool = runtime.getWorkerPool("test", 1);

        hangEnd = new CountDownLatch(1);
        FutureTask<Replica> stuckCall = new FutureTask<>(writer::finalizeReplica);
        pool.execute(stuckCall);
        blockedCalls.acquire();
        assertRefused(Reason.VOLUME_UNAVAILABLE, () -> store.fenceReplica(1, 2));
        waitForStates(VolumeState.TIMED_OUT, VolumeState.HEALTHY);
        FutureTask<Replica> laterCall = new FutureTask<>(() -> {
            store.saveNodeState(new byte[0]);
            try (ReplicaWriter other = store.createReplica(1 + 1024, 1, ChecksumFormat.DEFAULT)) {
                return other.finalizeReplica();
            }
        });
        pool.execute(laterCall);
        assertThat(laterCall.get().volumeIndex()).isEqualTo(1);
        assertThat(stuckCall).isNotDone();

        hangEnd.countDown();
        assertThatThrownBy(stuckCall::get).hasCauseInstanceOf(ReplicaException.class);
        waitForStates(VolumeState.HEALTHY, VolumeState.HEALTHY);
        assertThatIOException().isThrownBy(writer::sync);
        try (ReplicaReader reader = store.openReader(1, 1)) {
            assertThat(StoreFixture.readAll(reader)).isEqualTo(CONTENTS);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, StoreFixture.DATA_POSITION})
    void marksReplicaCorruptIfItsBadSectorOutlastsTheTimeout(long position) throws Exception {
        Path file = writeFinalizedReplica();
        synchronized (files) {
            files.addBadSector(file, position);
        }

        assertThatIOException().isThrownBy(() -> {
            try (ReplicaReader reader = store.openReader(1, 1)) {
                StoreFixture.readAll(reader);
            }
        });

        // The check for reinstatement reads the sector once more, and is then postponed.
        waitForStates(VolumeState.HEALTHY, VolumeState.HEALTHY);
        waitForFailedReads(2);
        Thread.sleep(Duration.ofSeconds(5));
        waitForStates(VolumeState.HEALTHY, VolumeState.HEALTHY);
        assertThat(failedReadCount).hasValue(2);
        assertThat(store.findReplica(1).state()).isEqualTo(ReplicaState.CORRUPT);
    }

    @Test
    void unlistsReplicaIfItsBadInodeOutlastsTheTimeout() throws Exception {
        Path file = writeFinalizedReplica();
        synchronized (files) {
            files.failOperations(file);
        }

        assertThatIOException().isThrownBy(() -> store.openReader(1, 1));

        waitForFailedReads(2);
        Thread.sleep(Duration.ofSeconds(5));
        waitForStates(VolumeState.HEALTHY, VolumeState.HEALTHY);
        assertThat(store.findReplica(1)).isNull();
        assertThat(failedReadCount).hasValue(2);
    }

    /** A replica that stays listed is ordered deleted again, which would time the volume out after every return. */
    @Test
    void unlistsReplicaIfItsDeletionFailsAfterTheTimeout() throws Exception {
        Path file = writeFinalizedReplica();
        synchronized (files) {
            files.failOperations(file);
        }

        assertThatIOException().isThrownBy(() -> store.deleteReplica(1, 1));

        waitForFailedReads(2);
        Thread.sleep(Duration.ofSeconds(5));
        waitForStates(VolumeState.HEALTHY, VolumeState.HEALTHY);
        assertThat(store.findReplica(1)).isNull();
        assertThat(failedReadCount).hasValue(2);
    }

    @Test
    void keepsDuplicateIfItsRemovalFailsAfterTheTimeout() throws Exception {
        Path file = writeFinalizedReplica();
        hangEnd = new CountDownLatch(1);
        waitForStates(VolumeState.TIMED_OUT, VolumeState.HEALTHY);
        Replica survivor;
        try (ReplicaWriter writer = store.createCopyOnVolume(1, 1, 2, ChecksumFormat.DEFAULT)) {
            StoreFixture.writeAll(writer, CONTENTS);
            survivor = writer.finalizeReplica();
        }
        hangEnd.countDown();
        waitForStates(VolumeState.HEALTHY, VolumeState.HEALTHY);
        synchronized (files) {
            files.failOperations(file);
        }
        assertThatIOException().isThrownBy(() -> store.trashDuplicates(survivor));
        waitForStates(VolumeState.HEALTHY, VolumeState.HEALTHY);

        store.trashDuplicates(survivor);

        assertThat(store.getDuplicatedBlockIds()).isEmpty();
        assertThat(failedReadCount).hasValue(1);
    }

    @Test
    void reinstatesReplicaAfterOneSlowErrorOfItsInode() throws Exception {
        Path file = writeFinalizedReplica();
        synchronized (files) {
            files.failOperations(file);
        }
        assertThatIOException().isThrownBy(() -> store.openReader(1, 1));
        synchronized (files) {
            files.clearFaults();
        }

        waitForStates(VolumeState.HEALTHY, VolumeState.HEALTHY);
        do {
            Thread.sleep(Duration.ofSeconds(1));
        } while (store.findReplica(1) == null);

        try (ReplicaReader reader = store.openReader(1, 1)) {
            assertThat(StoreFixture.readAll(reader)).isEqualTo(CONTENTS);
        }
    }

    @Test
    void keepsVolumeInServiceWithTwoSlowBadSectors() throws Exception {
        Path firstFile = writeFinalizedReplica();
        Path secondFile;
        try (ReplicaWriter writer = store.createCopyOnVolume(0, 2, 1, ChecksumFormat.DEFAULT)) {
            secondFile = new VolumeLayout(HUNG_VOLUME).getReplicaFile(ReplicaName.of(writer.finalizeReplica()));
        }
        synchronized (files) {
            files.addBadSector(firstFile, 0);
            files.addBadSector(secondFile, 0);
        }

        for (int blockId : new int[] {1, 2}) {
            assertThatIOException().isThrownBy(() -> store.openReader(blockId, 1));
            waitForFailedReads(2 * blockId);
            waitForStates(VolumeState.HEALTHY, VolumeState.HEALTHY);
        }

        Thread.sleep(Duration.ofSeconds(5));
        assertThat(failedReadCount).hasValue(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void scansVolumeWithAnUnreadableOpenReplica(boolean damagesInode) throws Exception {
        store = DiskReplicaStore.open(runtime, CONFIGURATION, DIRECTORIES);
        waitForStates(VolumeState.HEALTHY, VolumeState.HEALTHY);
        try (ReplicaWriter writer = store.createReplica(1, 1, ChecksumFormat.DEFAULT)) {
            StoreFixture.writeAll(writer, CONTENTS);
            writer.sync();
        }
        synchronized (files) {
            for (Path file : files.findFiles(new VolumeLayout(HUNG_VOLUME).getBlockDirectory(1))) {
                if (!SpareFiles.isSpareName(file.getFileName().toString())) {
                    files.addBadSector(file, 0);
                    if (damagesInode) {
                        files.failOperations(file);
                    }
                }
            }
        }

        hangEnd = new CountDownLatch(1);
        waitForStates(VolumeState.TIMED_OUT, VolumeState.HEALTHY);
        hangEnd.countDown();

        waitForStates(VolumeState.HEALTHY, VolumeState.HEALTHY);
        assertRefused(Reason.CORRUPT, () -> store.fenceReplica(1, 2));
    }

    @Test
    void startsWithAVolumeThatIsHungAlready() throws Exception {
        hangEnd = new CountDownLatch(1);

        store = DiskReplicaStore.open(runtime, CONFIGURATION, DIRECTORIES);
        waitForStates(VolumeState.TIMED_OUT, VolumeState.HEALTHY);
        assertThat(store.getVolumes().getFirst().problem()).contains(HUNG_VOLUME.toString(), "1000 ms");

        hangEnd.countDown();
        waitForStates(VolumeState.HEALTHY, VolumeState.HEALTHY);
    }

    @Test
    void reopensVolumeThatHoldsTheEpochOfATimedOutSave() throws Exception {
        store = DiskReplicaStore.open(runtime, CONFIGURATION, List.of(HUNG_VOLUME));
        waitForStates(VolumeState.HEALTHY);
        store.saveNodeState(encodeEpoch(2));

        hangsOnlyInSync = true;
        hangEnd = new CountDownLatch(1);
        FutureTask<Boolean> stuckSave = new FutureTask<>(() -> {
            store.saveNodeState(encodeEpoch(3));
            return true;
        });
        runtime.getWorkerPool("test", 1).execute(stuckSave);
        waitForStates(VolumeState.TIMED_OUT);
        hangEnd.countDown();
        assertThatThrownBy(stuckSave::get).hasCauseInstanceOf(IOException.class);

        waitForStates(VolumeState.HEALTHY);
        assertThat(store.getNodeState()).isEqualTo(encodeEpoch(2));
        store.saveNodeState(encodeEpoch(3));
        assertThat(store.getNodeState()).isEqualTo(encodeEpoch(3));
    }

    private static byte[] encodeEpoch(long epoch) {
        return SavedLogPosition.newBuilder()
                .setNamespaceId(7)
                .setEpoch(epoch)
                .build()
                .toByteArray();
    }

    private Path writeFinalizedReplica() throws Exception {
        store = DiskReplicaStore.open(runtime, CONFIGURATION, DIRECTORIES);
        waitForStates(VolumeState.HEALTHY, VolumeState.HEALTHY);
        Replica replica;
        try (ReplicaWriter writer = store.createReplica(1, 1, ChecksumFormat.DEFAULT)) {
            StoreFixture.writeAll(writer, CONTENTS);
            replica = writer.finalizeReplica();
        }
        return new VolumeLayout(HUNG_VOLUME).getReplicaFile(ReplicaName.of(replica));
    }

    private void waitForFailedReads(int expectedCount) throws InterruptedException {
        while (failedReadCount.get() < expectedCount) {
            Thread.sleep(10);
        }
    }

    private void waitForStates(VolumeState... expected) throws InterruptedException {
        while (!store.getVolumes().stream().map(VolumeStatus::state).toList().equals(List.of(expected))) {
            Thread.sleep(10);
        }
    }

    private <T> T createBlockingProxy(Class<T> type, T target, Path defaultPath) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Path path = arguments != null && arguments[0] instanceof Path argument ? argument : defaultPath;
                    if (path.startsWith(HUNG_VOLUME)
                            && hangEnd.getCount() > 0
                            && (!hangsOnlyInSync || method.getName().equals("sync"))) {
                        blockedCalls.release(method.getName().equals("write") ? 1 : 0);
                        hangEnd.await();
                    }
                    try {
                        synchronized (files) {
                            Object result = method.invoke(target, arguments);
                            return switch (result) {
                                case DiskFile file -> createBlockingProxy(DiskFile.class, file, path);
                                case HeldDirectory held -> createBlockingProxy(HeldDirectory.class, held, path);
                                case null, default -> result;
                            };
                        }
                    } catch (InvocationTargetException e) {
                        if (String.valueOf(e.getCause().getMessage()).endsWith("Input/output error")) {
                            // A bad sector fails only after the volume has timed out.
                            Thread.sleep(Duration.ofSeconds(2));
                            waitForStates(VolumeState.TIMED_OUT, VolumeState.HEALTHY);
                            failedReadCount.incrementAndGet();
                        }
                        throw e.getCause();
                    }
                }));
    }
}
