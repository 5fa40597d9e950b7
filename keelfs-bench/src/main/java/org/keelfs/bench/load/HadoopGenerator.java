package org.keelfs.bench.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.keelfs.bench.dataset.SeededHash;
import org.keelfs.bench.profile.Trace;

/**
 * Runs unmodified Hadoop clients. Each client has two threads, one for reads and one for changes, so that a refused
 * write does not count as a read outage. A thread follows a Poisson schedule that does not wait for it: operations that
 * come due while it is blocked run late, and their latency includes that wait.
 */
public final class HadoopGenerator implements LoadGenerator {
    private static final long IDLE = Long.MAX_VALUE;

    private record Rate(Mix mix, double operationsPerSecond, long startNanos) {}

    private final LoadRecorder recorder = new LoadRecorder("hadoop-clients");
    private final List<HadoopClient> clients = new ArrayList<>();
    private final List<ClientFiles> clientFiles = new ArrayList<>();
    private final List<ClientThread> clientThreads = new ArrayList<>();
    private volatile Rate rate = new Rate(Mix.PRODUCTION, 0, 0);

    @Override
    public void initialize(LoadSpec spec, int firstClient, int endClient) throws IOException {
        AnswerChecker checker = new AnswerChecker(spec);
        // If HDFS's defaults were registered later, every client's copy would parse them again at its first failover.
        List<Configuration> configurations = new ArrayList<>();
        for (Map<String, String> settings : spec.machineSettings()) {
            configurations.add(new HdfsConfiguration());
            settings.forEach(configurations.getLast()::set);
        }
        SeededHash seeds = new SeededHash(spec.fleet().dataset().seed(), spec.name());
        for (int clientIndex = firstClient; clientIndex < endClient; clientIndex++) {
            HadoopClient client = new HadoopClient(configurations.get(spec.getMachineIndex(clientIndex)), checker);
            ClientFiles files = new ClientFiles(spec.name(), clientIndex);
            clients.add(client);
            clientFiles.add(files);
            SplittableRandom random = new SplittableRandom(seeds.getLong(clientIndex));
            for (boolean makesChanges : new boolean[] {false, true}) {
                Workload workload = new Workload(checker.getDataset(), random.split(), spec);
                clientThreads.add(new ClientThread(clientIndex, client, files, workload, makesChanges));
            }
        }
        clientThreads.forEach(clientThread -> clientThread.thread.start());
    }

    @Override
    public void setRate(Mix mix, double operationsPerSecond) {
        rate = new Rate(mix, operationsPerSecond, System.nanoTime());
        clientThreads.forEach(clientThread -> LockSupport.unpark(clientThread.thread));
    }

    @Override
    public boolean hasCompleted(long dueNanos) {
        return clientThreads.stream().allMatch(clientThread -> clientThread.dueNanos > dueNanos);
    }

    /** Counts the oldest operation of each thread. */
    @Override
    public Histogram getUnfinishedAges() {
        Histogram ages = new Histogram(3);
        long nowNanos = System.nanoTime();
        clientThreads.stream()
                .mapToLong(clientThread -> clientThread.dueNanos)
                .filter(dueNanos -> dueNanos <= nowNanos)
                .forEach(dueNanos -> ages.recordValue(LoadRecorder.toMicros(nowNanos - dueNanos)));
        return ages;
    }

    @Override
    public LoadSummary takeSummary() {
        return recorder.takeSummary();
    }

    @Override
    public Trace takeTrace() {
        return recorder.takeTrace();
    }

    @Override
    public long[] verifyChanges() {
        return new ChangeVerifier(recorder).verify(clientFiles, clients);
    }

    private final class ClientThread implements Runnable {
        private final Thread thread = Thread.ofVirtual().unstarted(this);
        private final int clientIndex;
        private final HadoopClient client;
        private final ClientFiles files;
        private final Workload workload;
        private final boolean makesChanges;

        /** The due time of the running or next operation. */
        private volatile long dueNanos = IDLE;

        ClientThread(int clientIndex, HadoopClient client, ClientFiles files, Workload workload, boolean makesChanges) {
            this.clientIndex = clientIndex;
            this.client = client;
            this.files = files;
            this.workload = workload;
            this.makesChanges = makesChanges;
        }

        @Override
        public void run() {
            while (true) {
                Rate current = rate;
                if (current.operationsPerSecond() * current.mix().getShare(makesChanges) == 0) {
                    dueNanos = IDLE;
                    LockSupport.park();
                } else {
                    followSchedule(current);
                }
            }
        }

        /** Returns when the rate changes. */
        private void followSchedule(Rate current) {
            double operationsPerSecond =
                    current.operationsPerSecond() * current.mix().getShare(makesChanges);
            long nextNanos = current.startNanos() + workload.drawIntervalNanos(operationsPerSecond);
            for (dueNanos = nextNanos; rate == current; dueNanos = nextNanos) {
                long waitNanos = nextNanos - System.nanoTime();
                if (waitNanos > 0) {
                    LockSupport.parkNanos(waitNanos);
                } else {
                    runOperation(current.mix().drawKind(workload.getRandom(), makesChanges));
                    nextNanos += workload.drawIntervalNanos(operationsPerSecond);
                }
            }
        }

        private void runOperation(OperationKind drawnKind) {
            OperationKind kind = drawnKind;
            try {
                switch (kind) {
                    case OPEN -> client.openFile(workload.drawFile(), workload.getRandom());
                    case OPEN_LARGE -> client.openFile(workload.drawLargeFile(), workload.getRandom());
                    case STAT -> client.statFile(workload.drawFile());
                    case LIST -> client.listDirectory(workload.drawListedDirectory());
                    default -> {
                        ClientFiles.Change change = files.planChange(kind, workload);
                        kind = change.kind();
                        client.applyChange(change);
                        files.recordSuccess(change);
                    }
                }
            } catch (IOException | RuntimeException e) {
                recorder.recordProblem(kind.name(), e);
            }
            long latencyNanos = System.nanoTime() - dueNanos;
            recorder.recordCall(latencyNanos);
            recorder.recordOperation(clientIndex, kind, latencyNanos);
        }
    }
}
