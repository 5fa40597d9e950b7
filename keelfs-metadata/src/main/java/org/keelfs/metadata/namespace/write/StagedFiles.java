package org.keelfs.metadata.namespace.write;

import java.time.Duration;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ClientRequest.Create;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.StagedObject;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.retry.CallOutcome;
import org.keelfs.metadata.s3.proto.OpenSource;
import org.keelfs.metadata.s3.proto.StageObjectRequest;

/**
 * Opens and closes the temporary file of an S3 upload within the upload's own calls, so that each pair of records shares a journal sync.
 * The second record of a pair concerns only that private file, has no call identity, and can be repeated or omitted (journal/2684).
 */
public record StagedFiles(
        CallSupport support, OpenFileCalls openFiles, PipelineCalls pipelines, CompleteCalls completions) {
    /** A gateway notices at each refusal that its client has left, and then must not publish the object. */
    private static final Duration COMMIT_HOLD_TIMEOUT = Duration.ofMillis(200);

    private static final int PRIVATE_PERMISSION = 0600;

    public StagedObject createFile(Call call, StageObjectRequest request) throws ClientException {
        FileStatus status = openFiles.create(call, convertRequest(request));
        try {
            return new StagedObject(
                    status, pipelines.addFirstBlock(call.getUser(), status.fileId(), request.getClientName()));
        } catch (ClientException _) {
            // The file exists, so the call has succeeded. The writer's own addBlock gets this error, or waits.
            return new StagedObject(status, null);
        }
    }

    public StagedObject repeatResult(Call call, StageObjectRequest request, CallOutcome outcome) {
        return new StagedObject(
                openFiles.createReply(convertRequest(request), outcome),
                pipelines.findFirstBlock(call.getUser(), outcome.id(), request.getClientName()));
    }

    /** Closes the file {@code fileId} unless it is closed already. Returns false while {@code call} is held for block reports. */
    public boolean tryCloseFile(Call call, long fileId, OpenSource source) throws ClientException {
        int file = support.state().getTree().findLinkedInode(fileId);
        if (file == 0) {
            throw new ClientException(ErrorKind.LEASE_EXPIRED, "The staged file " + fileId + " has been deleted");
        }
        BlockVersion lastBlock = source.getLastBlockId() == 0
                ? null
                : new BlockVersion(
                        source.getLastBlockId(), source.getLastBlockGeneration(), source.getLastBlockLength());
        if (completions.tryClose(
                call.getUser(),
                file,
                new Complete("", fileId, source.getClientName(), lastBlock),
                support.edits()::appendServerEdit)) {
            return true;
        }
        if (!completions.tryHoldCall(file, call, COMMIT_HOLD_TIMEOUT)) {
            throw new ClientException(
                    ErrorKind.RETRIABLE, "A block of the staged file " + fileId + " has too few reported replicas");
        }
        return false;
    }

    private static Create convertRequest(StageObjectRequest request) {
        return new Create(
                request.getPath(),
                PRIVATE_PERMISSION,
                request.getClientName(),
                /* create= */ true,
                /* overwrite= */ false,
                /* createParent= */ false,
                request.getReplication(),
                request.getBlockSize());
    }
}
