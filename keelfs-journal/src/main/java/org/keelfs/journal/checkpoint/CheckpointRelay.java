package org.keelfs.journal.checkpoint;

import java.io.IOException;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.Throttle;
import org.keelfs.journal.proto.CheckpointReply;
import org.keelfs.journal.proto.CheckpointRequest;
import org.keelfs.journal.proto.JournalIdentity;
import org.keelfs.journal.proto.StoredCheckpoint;

/** Copies one journal node's newest checkpoint to another, which cannot reach it. Both must hold the journal {@code identity}. Confined to one event loop. */
record CheckpointRelay(
        EventLoop eventLoop,
        CheckpointChannel source,
        CheckpointChannel target,
        JournalIdentity identity,
        Throttle throttle,
        CompletableFuture<Void> result) {
    void start() {
        call(source, CheckpointRequest.newBuilder().setListAfter(0), listing -> {
            if (listing.getCheckpointsCount() == 0 || listing.getNamespaceId() != identity.getNamespaceId()) {
                result.completeExceptionally(new IOException("the source has no checkpoint of this journal"));
                return;
            }
            StoredCheckpoint checkpoint = listing.getCheckpointsList().getLast();
            call(
                    target,
                    CheckpointRequest.newBuilder().setBegin(checkpoint),
                    reply ->
                            copyNextChunk(checkpoint, reply.getMissingKeysList().iterator()));
        });
    }

    private void copyNextChunk(StoredCheckpoint checkpoint, Iterator<String> missingKeys) {
        if (!missingKeys.hasNext()) {
            call(target, CheckpointRequest.newBuilder().setCommit(checkpoint), _ -> result.complete(null));
            return;
        }
        // The target verifies the chunk's checksum, and at the commit that no key is missing.
        call(
                source,
                CheckpointRequest.newBuilder().setGetChunk(missingKeys.next()),
                reply -> eventLoop.schedule(
                        throttle.reserve(reply.getChunk().getData().size()),
                        () -> call(
                                target,
                                CheckpointRequest.newBuilder().setPutChunk(reply.getChunk()),
                                _ -> copyNextChunk(checkpoint, missingKeys))));
    }

    private void call(
            CheckpointChannel channel, CheckpointRequest.Builder request, Consumer<CheckpointReply> successCallback) {
        channel.call(request.setRestoreEpoch(identity.getRestoreEpoch()), reply -> {
            if (reply.getError().isEmpty()) {
                successCallback.accept(reply);
            } else {
                result.completeExceptionally(new IOException(reply.getError()));
            }
        });
    }
}
