package org.keelfs.hdfs.transfer;

import java.util.concurrent.atomic.LongAdder;

/**
 * Totals since the process started. Thread-safe.
 *
 * @param readBytes the replica bytes sent to readers
 * @param writtenBytes the bytes received in pipelines
 */
public record TransferCounters(LongAdder readBytes, LongAdder writtenBytes, LongAdder pipelineFailures) {
    TransferCounters() {
        this(new LongAdder(), new LongAdder(), new LongAdder());
    }
}
