package org.keelfs.gateway.client;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.jspecify.annotations.Nullable;

/**
 * Answers those calls of one Hadoop output stream that the gateway sends as a part of its own calls: {@code complete}, and after
 * {@link #setCreatedFile} also {@code create} and the first {@code addBlock}. So the stream's {@code close} leaves the file open.
 * Thread-safe.
 */
public final class MergedWriteCalls implements AutoCloseable {
    /** A stream adds blocks on a thread of its own, which inherits no scoped value. */
    private static final Map<String, MergedWriteCalls> INSTANCES_BY_PATH = new ConcurrentHashMap<>();

    private final String path;
    private final AtomicReference<@Nullable LocatedBlock> firstBlock = new AtomicReference<>();
    private volatile @Nullable HdfsFileStatus status;
    private volatile @Nullable ExtendedBlock lastBlock;

    private MergedWriteCalls(String path) {
        this.path = path;
    }

    /** No other stream of this process may write to {@code path}. */
    public static MergedWriteCalls interceptCalls(String path) {
        MergedWriteCalls calls = new MergedWriteCalls(path);
        INSTANCES_BY_PATH.put(path, calls);
        return calls;
    }

    /** Returns the result of a call of {@code ClientProtocol}, or null if it must go to the server. */
    static @Nullable Object findResult(String methodName, Object[] arguments) {
        MergedWriteCalls calls = switch (methodName) {
            case "create", "addBlock", "complete" -> INSTANCES_BY_PATH.get((String) arguments[0]);
            default -> null;
        };
        if (calls == null) {
            return null;
        }
        return switch (methodName) {
            case "create" -> calls.status;
            case "addBlock" -> calls.firstBlock.getAndSet(null);
            default -> {
                calls.lastBlock = (ExtendedBlock) arguments[2];
                yield true;
            }
        };
    }

    public void setCreatedFile(HdfsFileStatus createdStatus, @Nullable LocatedBlock addedBlock) {
        status = createdStatus;
        firstBlock.set(addedBlock);
    }

    /** Returns the last block of the closed stream, or null if it has none. */
    public @Nullable ExtendedBlock getLastBlock() {
        return lastBlock;
    }

    @Override
    public void close() {
        INSTANCES_BY_PATH.remove(path);
    }
}
