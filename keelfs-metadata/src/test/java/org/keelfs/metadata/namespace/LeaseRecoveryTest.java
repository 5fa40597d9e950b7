package org.keelfs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.metadata.api.ErrorKind.ALREADY_BEING_CREATED;
import static org.keelfs.metadata.api.ErrorKind.LEASE_EXPIRED;
import static org.keelfs.metadata.api.ErrorKind.RECOVERY_IN_PROGRESS;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.IsFileClosed;
import org.keelfs.metadata.api.ClientRequest.RecoverLease;
import org.keelfs.metadata.api.ClientRequest.RenewLease;
import org.keelfs.metadata.api.ClientRequest.UpdateBlockForPipeline;
import org.keelfs.metadata.recovery.RecoveryOutcome;

class LeaseRecoveryTest extends NamespaceFixture {
    @Test
    void anotherWriterTakesOverOnlyPastTheSoftLimit() {
        startFile("/f");
        simulation.runFor(Duration.ofSeconds(50));
        call(new RenewLease(WRITER));
        simulation.runFor(Duration.ofSeconds(50));
        assertRefused(ALREADY_BEING_CREATED, new Append("/f", "other", false));
        simulation.runFor(Duration.ofSeconds(11));
        assertRefused(ALREADY_BEING_CREATED, new Append("/f", WRITER, false));
        assertFails(RECOVERY_IN_PROGRESS, submit(new Append("/f", "other", false)));
        cluster.finishRecovery(300);
        assertThat(call(new Append("/f", "other", false)).status().length()).isEqualTo(300);
    }

    @Test
    void hardLimitRestartsAtFailoverAndIsSuspendedInSafeMode() {
        call(createRequest("/f", false));
        simulation.runFor(Duration.ofMinutes(19));
        failOver();
        simulation.runFor(Duration.ofMinutes(19));
        cluster.safeMode = true;
        simulation.runFor(Duration.ofMinutes(30));
        assertThat(call(new IsFileClosed("/f"))).isFalse();
        cluster.safeMode = false;
        simulation.runUntil(() -> call(new IsFileClosed("/f")));
    }

    /** HDFS-10240. */
    @Test
    void recoveryFencesAWriterWhoseCloseIsWaiting() {
        cluster.defaultNodes = new int[0];
        BlockVersion block = withLength(startFile("/f"), 300);
        CompletableFuture<Object> completion = submit(new Complete("/f", 0, WRITER, block));
        assertThat(call(new RecoverLease("/f", "other"))).isFalse();
        cluster.defaultNodes = new int[] {0, 1, 2};

        assertFails(LEASE_EXPIRED, completion);
        assertRefused(LEASE_EXPIRED, new UpdateBlockForPipeline(WRITER, block));
        long recoveryStamp = cluster.recoveries.element().request().recoveryStamp();
        cluster.finishRecovery(300);
        assertRefused(LEASE_EXPIRED, new Complete("/f", 0, WRITER, block));
        assertThat(getBlocks("/f")).containsExactly(new BlockVersion(block.blockId(), recoveryStamp, 300));
    }

    /** HDFS-15725. */
    @Test
    void recoversFileWhoseWriterDiedBeforeNodesFinalizedItsLastBlock() {
        cluster.defaultNodes = new int[0];
        submit(new Complete("/f", 0, WRITER, withLength(startFile("/f"), 300)));
        simulation.runUntil(() -> !cluster.recoveries.isEmpty(), Duration.ofMinutes(21));
        cluster.finishRecovery(300);
        cluster.defaultNodes = new int[] {0, 1};
        assertThat(call(new Append("/f", "other", false)).lastBlock().block().length())
                .isEqualTo(300);
    }

    @Test
    void cancelsRecoveryOfFileDeletedBetweenAttempts() {
        BlockVersion block = startFile("/f");
        call(new RecoverLease("/f", "other"));
        cluster.recoveries.remove().callback().accept(new RecoveryOutcome.Failed("testing"));
        call(new Delete("/f", false));
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(cluster.cancelledBlockIds).containsExactly(block.blockId());
    }

    /** HDFS-11576. */
    @Test
    void letsSlowAttemptRunAndRepeatsFailedOneAcrossFailover() {
        startFile("/f");
        call(new RecoverLease("/f", "other"));
        simulation.runFor(Duration.ofMinutes(5));
        assertThat(call(new RecoverLease("/f", "other"))).isFalse();
        assertThat(cluster.recoveries).hasSize(1);
        FakeStorageCluster.Recovery first = cluster.recoveries.remove();
        first.callback().accept(new RecoveryOutcome.Failed("testing"));
        simulation.runUntil(() -> !cluster.recoveries.isEmpty());
        failOver(image.copyThroughCheckpoint());
        simulation.runUntil(() -> !cluster.recoveries.isEmpty());

        assertThat(cluster.recoveries.element().request().recoveryStamp())
                .isGreaterThan(first.request().recoveryStamp());
        cluster.recoveries.remove().callback().accept(new RecoveryOutcome.Empty());
        assertThat(call(new RecoverLease("/f", "other"))).isTrue();
        assertThat(getBlocks("/f")).isEmpty();
    }

    @Test
    void filesThatCannotBeRecoveredDoNotStarveOthers() {
        Set<Long> unattemptedBlockIds = new HashSet<>();
        for (int index = 0; index < 600; index++) {
            unattemptedBlockIds.add(startFile("/f" + index).blockId());
        }
        simulation.runUntil(() -> !cluster.recoveries.isEmpty(), Duration.ofMinutes(21));

        for (int checkCount = 0; checkCount < 5; checkCount++) {
            while (!cluster.recoveries.isEmpty()) {
                FakeStorageCluster.Recovery recovery = cluster.recoveries.remove();
                unattemptedBlockIds.remove(recovery.request().blockId());
                recovery.callback().accept(new RecoveryOutcome.Failed("testing"));
            }
            simulation.runUntil(() -> !cluster.recoveries.isEmpty());
        }

        assertThat(unattemptedBlockIds).isEmpty();
    }

    @Test
    void ignoresRecoveryOfOverwrittenFile() {
        startFile("/f");
        call(new RecoverLease("/f", "other"));
        startFile("/f");
        cluster.finishRecovery(300);
        assertThat(call(new IsFileClosed("/f"))).isFalse();
    }
}
