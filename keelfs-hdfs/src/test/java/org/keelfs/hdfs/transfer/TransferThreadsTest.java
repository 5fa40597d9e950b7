package org.keelfs.hdfs.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.keelfs.hdfs.transfer.TransferThreads.LOW_PRIORITY;
import static org.keelfs.hdfs.transfer.TransferThreads.MAX_NORMAL_THREAD_COUNT;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class TransferThreadsTest {
    private final TransferThreads threads = new TransferThreads();
    private final Set<Thread> dataThreads = ConcurrentHashMap.newKeySet();
    private final Semaphore exits = new Semaphore(0);

    @AfterEach
    void endThreads() {
        exits.release(dataThreads.size());
        threads.close();
    }

    @Test
    void dataThreadsHaveLowPriorityOnlyWhileThereAreMany() {
        setDataThreadCount(MAX_NORMAL_THREAD_COUNT);
        assertThat(dataThreads).extracting(Thread::getPriority).containsOnly(Thread.NORM_PRIORITY);

        setDataThreadCount(MAX_NORMAL_THREAD_COUNT + 1);
        assertThat(dataThreads).extracting(Thread::getPriority).containsOnly(LOW_PRIORITY);

        setDataThreadCount(MAX_NORMAL_THREAD_COUNT / 2 + 1);
        assertThat(dataThreads).extracting(Thread::getPriority).containsOnly(LOW_PRIORITY);
        assertThat(CompletableFuture.supplyAsync(() -> Thread.currentThread().getPriority(), threads)
                        .join())
                .as("the priority of a probe on a former data thread")
                .isEqualTo(Thread.MAX_PRIORITY);

        setDataThreadCount(MAX_NORMAL_THREAD_COUNT / 2);
        assertThat(dataThreads).extracting(Thread::getPriority).containsOnly(Thread.NORM_PRIORITY);
    }

    private void setDataThreadCount(int count) {
        int addedCount = count - dataThreads.size();
        exits.release(Math.max(0, -addedCount));
        for (int index = 0; index < addedCount; index++) {
            threads.execute(() -> {
                threads.lowerPriority();
                dataThreads.add(Thread.currentThread());
                exits.acquireUninterruptibly();
                dataThreads.remove(Thread.currentThread());
            });
        }
        await().until(() -> dataThreads.size() == count && threads.getActiveCount() == count);
        threads.updatePriorities();
    }
}
