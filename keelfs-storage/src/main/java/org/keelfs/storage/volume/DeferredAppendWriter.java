package org.keelfs.storage.volume;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaWriter;

/**
 * Appends to a finalized replica under its current stamp, and reopens it only for the first new byte. No stamp fences the
 * setup of such an append, which can arrive after its client has closed the file. A replica that it reopened would be stale.
 */
final class DeferredAppendWriter implements ReplicaWriter {
    private final Replica finalized;
    private final Volume.Operation<ReplicaWriter> opener;
    private volatile @Nullable ReplicaWriter delegate;
    private volatile boolean closed;

    /** {@code opener} reopens {@code finalized}, and fails if that has changed or was fenced. */
    DeferredAppendWriter(Replica finalized, Volume.Operation<ReplicaWriter> opener) {
        this.finalized = finalized;
        this.opener = opener;
    }

    @Override
    public long getLength() {
        return delegate == null ? finalized.length() : delegate.getLength();
    }

    @Override
    public void write(long offset, ByteBuffer data, ByteBuffer checksums, ChecksumFormat format) throws IOException {
        if (delegate == null) {
            if (offset + data.remaining() <= finalized.length()) {
                return;
            }
            delegate = opener.run();
            if (closed) {
                delegate.close();
            }
        }
        delegate.write(offset, data, checksums, format);
    }

    @Override
    public void markAcknowledged(long length) {
        if (delegate != null) {
            delegate.markAcknowledged(length);
        }
    }

    @Override
    public void sync() throws IOException {
        if (delegate != null) {
            delegate.sync();
        }
    }

    @Override
    public Replica finalizeReplica() throws IOException {
        return delegate == null ? finalized : delegate.finalizeReplica();
    }

    @Override
    public void close() {
        closed = true;
        if (delegate != null) {
            delegate.close();
        }
    }
}
