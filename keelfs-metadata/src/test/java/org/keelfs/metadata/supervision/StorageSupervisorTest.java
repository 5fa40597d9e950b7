package org.keelfs.metadata.supervision;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.supervision.ProcessControl;
import org.keelfs.metadata.supervision.StorageSupervisor.Pipeline;
import org.keelfs.metadata.supervision.StorageSupervisor.StorageProcess;

class StorageSupervisorTest implements ProcessControl {
    private final StorageSupervisor supervisor = new StorageSupervisor(this, Duration.ofSeconds(1));
    private final long[] heartbeatSequences = new long[9];
    private final Set<Integer> silentNodes = new HashSet<>();
    private final List<Pipeline> pipelines = new ArrayList<>();
    private final List<Integer> killedNodes = new ArrayList<>();
    private boolean probeFindsHang = true;
    private boolean active = true;
    private int transferCount;

    @Test
    void killsHungMemberOnceButNotBeforeItsHeartbeatIsOverdue() {
        pipelines.add(new Pipeline(new int[] {4, 5, 6}, 2, true));
        silentNodes.add(4);

        runChecks(Duration.ofSeconds(1));
        assertThat(killedNodes).isEmpty();
        runChecks(Duration.ofSeconds(30));

        assertThat(killedNodes).containsExactly(4);
    }

    @Test
    void standbyKillsNothingButTakesOverWithItsObservations() {
        active = false;
        silentNodes.add(4);

        runChecks(Duration.ofSeconds(2));
        assertThat(killedNodes).isEmpty();
        active = true;
        runChecks(StorageSupervisor.CHECK_INTERVAL);

        assertThat(killedNodes).containsExactly(4);
    }

    @Test
    void newActiveIgnoresAnOutdatedProbe() {
        active = false;
        silentNodes.add(4);
        runChecks(Duration.ofSeconds(2));

        probeFindsHang = false;
        runChecks(StorageSupervisor.MAX_PROBE_AGE);
        active = true;
        runChecks(Duration.ofSeconds(30));

        assertThat(killedNodes).isEmpty();
    }

    @Test
    void sparesSilentNodeThatServesOrIsUnreachable() {
        probeFindsHang = false;
        silentNodes.add(4);

        runChecks(Duration.ofSeconds(30));

        assertThat(killedNodes).isEmpty();
    }

    @Test
    void waitsLongerForNodeWithThousandsOfStreams() {
        transferCount = 2000;
        silentNodes.add(4);
        runChecks(Duration.ofSeconds(10));
        assertThat(killedNodes).isEmpty();

        runChecks(Duration.ofSeconds(2));
        assertThat(killedNodes).containsExactly(4);
    }

    @Test
    void sparesLastMemberUntilItsBlockIsClosed() {
        pipelines.add(new Pipeline(new int[] {4}, 1, true));
        silentNodes.add(4);

        runChecks(Duration.ofSeconds(30));
        assertThat(killedNodes).isEmpty();
        pipelines.clear();
        runChecks(Duration.ofSeconds(1));

        assertThat(killedNodes).containsExactly(4);
    }

    @Test
    void sparesAMemberOfAPipelineThatHasOnlyItsMinimumReplicaCount() {
        pipelines.add(new Pipeline(new int[] {4, 5}, 2, true));
        silentNodes.add(4);

        runChecks(Duration.ofMinutes(2));

        assertThat(killedNodes).isEmpty();
    }

    @Test
    void sparesAMemberOfAWriterThatCannotDropItUntilTheTimeout() {
        pipelines.add(new Pipeline(new int[] {4, 5, 6}, 2, false));
        silentNodes.add(4);

        runChecks(StorageSupervisor.UNRECOVERABLE_WRITER_TIMEOUT);
        assertThat(killedNodes).isEmpty();
        runChecks(Duration.ofSeconds(1));
        assertThat(killedNodes).containsExactly(4);
    }

    @Test
    void sparesAMemberThatNoNodeCanReplace() {
        pipelines.add(new Pipeline(IntStream.range(0, heartbeatSequences.length).toArray(), 2, true));
        silentNodes.add(4);

        runChecks(StorageSupervisor.UNRECOVERABLE_WRITER_TIMEOUT);

        assertThat(killedNodes).isEmpty();
    }

    @Test
    void sparesNodesThatHangTogether() {
        silentNodes.addAll(List.of(1, 2));

        runChecks(Duration.ofSeconds(30));

        assertThat(killedNodes).isEmpty();
    }

    @Test
    void limitsRateOfKills() {
        for (int nodeIndex = 0; nodeIndex < 6; nodeIndex++) {
            silentNodes.clear();
            silentNodes.add(nodeIndex);
            runChecks(Duration.ofSeconds(5));
        }
        assertThat(killedNodes).containsExactly(0, 1, 2);

        runChecks(StorageSupervisor.RATE_WINDOW);

        assertThat(killedNodes).containsExactly(0, 1, 2, 5);
    }

    @Override
    public CompletableFuture<Boolean> probeForHang(NodeAddress address, Duration timeout) {
        return CompletableFuture.completedFuture(probeFindsHang);
    }

    @Override
    public void killProcess(NodeAddress address, long sessionId) {
        killedNodes.add((int) sessionId);
    }

    private void runChecks(Duration duration) {
        for (long count = duration.dividedBy(StorageSupervisor.CHECK_INTERVAL); count > 0; count--) {
            List<StorageProcess> processes = new ArrayList<>();
            for (int index = 0; index < heartbeatSequences.length; index++) {
                heartbeatSequences[index] += silentNodes.contains(index) ? 0 : 1;
                processes.add(new StorageProcess(
                        index,
                        "storage-" + index,
                        new NodeAddress("host", 1000),
                        index,
                        heartbeatSequences[index],
                        transferCount));
            }
            supervisor.checkProcesses(processes, pipelines::stream, active);
        }
    }
}
