package org.keelfs.journal.client;

import static org.keelfs.journal.client.ScratchJournalNodes.EPOCH;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.member.MemberRegistry;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.journal.proto.AppendReply;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.protocol.LinkObserver;
import org.keelfs.journal.protocol.MarkTable;
import org.keelfs.journal.protocol.NodeLink;
import org.keelfs.journal.protocol.NodeLinks;
import org.keelfs.journal.protocol.Positions;

/**
 * Commits records to {@link ScratchJournalNodes}, so that a standby compiles the writer's code before a promotion. Every call
 * waits for that code, and each request to compile it can block on the compiler's lock (journal/2621). It uses no file or socket.
 */
public final class JournalWarmUp {
    private static final Configuration CONFIGURATION = Configuration.of(Map.of(
            ClusterSettings.JOURNAL_NODES.name(), "scratch-0:1,scratch-1:1,scratch-2:1",
            ClusterSettings.METADATA_SERVERS.name(), "scratch-3:1"));

    /** More than the writer's gates in flight, so that records also wait for a round. */
    private static final int CALLER_COUNT = 5;

    private static final int MAX_RECORDS_PER_COMMIT = 3;
    private static final int MAX_RECORD_BYTES = 300;

    private final EventLoop loop;
    private final BooleanSupplier isCancelled;
    private final NodeLinks links;
    private final WatermarkStore watermark;
    private final CompletableFuture<Long> result = new CompletableFuture<>();
    private @Nullable QuorumWriter writer;
    private int remainingCommitCount;

    private JournalWarmUp(NodeRuntime runtime, EventLoop loop, int commitCount, BooleanSupplier isCancelled) {
        this.loop = loop;
        this.isCancelled = isCancelled;
        remainingCommitCount = commitCount;
        MarkTable marks = new MarkTable(new MemberRegistry(CONFIGURATION));
        links = new NodeLinks(new ScratchJournalNodes(), loop, CONFIGURATION, marks, new Events());
        watermark = new WatermarkStore(runtime, loop, Path.of(""), () -> {});
        // A closed store saves nothing.
        watermark.close();
    }

    /** Runs on {@code loop} until {@code commitCount} commits have begun or {@code isCancelled} holds. Returns the committed transaction id. */
    public static CompletableFuture<Long> runCommits(
            NodeRuntime runtime, EventLoop loop, int commitCount, BooleanSupplier isCancelled) {
        JournalWarmUp warmUp = new JournalWarmUp(runtime, loop, commitCount, isCancelled);
        loop.execute(warmUp.links::start);
        return warmUp.result;
    }

    private void startWriter() {
        Batch firstBatch = Positions.startBatch(EPOCH, Positions.ORIGIN)
                .addRecords(ByteString.EMPTY)
                .build();
        QuorumWriter newWriter = new QuorumWriter(
                loop,
                links,
                watermark,
                new NodeRegistrar(links, () -> FeatureVersion.V1),
                List.of(firstBatch),
                links.getAll());
        writer = newWriter;
        EpochAppender appender = new EpochAppender(loop, loop, newWriter, newWriter.getLastTransactionId());
        for (int index = 0; index < CALLER_COUNT; index++) {
            commitRecords(newWriter, appender);
        }
    }

    /** Alternates between a commit, as for a change, and a round without records, as for a query. */
    private void commitRecords(QuorumWriter openWriter, EpochAppender appender) {
        if (remainingCommitCount-- <= 0 || isCancelled.getAsBoolean()) {
            appender.close();
            openWriter.close();
            links.close();
            result.complete(appender.getCommittedTransactionId());
            return;
        }
        for (int index = remainingCommitCount % (MAX_RECORDS_PER_COMMIT + 1); index > 0; index--) {
            appender.append(ByteString.copyFrom(new byte[1 + remainingCommitCount % MAX_RECORD_BYTES]));
        }
        appender.runWhenCommitted(
                () -> appender.runWhenConfirmed(_ -> loop.execute(() -> commitRecords(openWriter, appender))));
    }

    private final class Events implements LinkObserver {
        @Override
        public void onReport(NodeLink link) {
            if (writer != null) {
                writer.onReport(link);
            } else if (links.count(NodeLink::isVoting) == links.getAll().size()) {
                startWriter();
            }
        }

        @Override
        public void onTick() {
            if (writer != null) {
                writer.onTick();
            }
        }

        /** Also reads the state that {@link RoleMachine} reads after each reply. */
        @Override
        public void onAppendReply(NodeLink link, AppendReply reply) {
            if (writer != null) {
                writer.onAppendReply(link, reply);
                if (writer.isSuperseded() || writer.needsElection() || !writer.hasQuorum()) {
                    remainingCommitCount = 0;
                }
            }
        }
    }
}
