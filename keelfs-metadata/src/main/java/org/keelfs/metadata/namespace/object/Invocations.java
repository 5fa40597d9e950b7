package org.keelfs.metadata.namespace.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.InvocationTable;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.proto.CommitObjectEdit;
import org.keelfs.metadata.namespace.proto.InvocationEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.s3.proto.CommitObjectRequest;
import org.keelfs.metadata.s3.proto.Invocation;
import org.keelfs.metadata.s3.proto.ObjectName;

/**
 * Orders the attempts of one SDK request, which can reach the server through different gateways and at any time (I4). A retry
 * fences the attempts before it, and one of a committed conditional upload gets that upload's answer.
 */
final class Invocations {
    private final InvocationTable table;
    private final EditWriter edits;

    Invocations(CallSupport support) {
        table = support.state().getInvocations();
        edits = support.edits();
    }

    /** Fails if a later attempt has arrived. Otherwise it keeps the earlier ones from taking effect, whatever this one's answer. */
    void fenceEarlierAttempts(User user, ObjectName name, Invocation invocation) throws ClientException {
        if (!isTracked(invocation)) {
            return;
        }
        long id = hashId(user, name, invocation);
        long latestAttempt = table.findAttempt(id);
        if (invocation.getAttempt() < latestAttempt) {
            throw new ClientException(
                    ErrorKind.INVALID_ARGUMENT,
                    "Attempt " + invocation.getAttempt() + " of this request is superseded by attempt "
                            + latestAttempt);
        }
        if (invocation.getAttempt() > Math.max(1, latestAttempt)) {
            edits.appendServerEdit(NamespaceEdit.newBuilder()
                    .setInvocation(InvocationEdit.newBuilder()
                            .setId(id)
                            .setAttempt(invocation.getAttempt())
                            .setResult(table.findResult(id))));
        }
    }

    /** Returns whether only the commit may decide the condition of {@code request}, because other attempts exist. */
    boolean isRetry(User user, CommitObjectRequest request) {
        Invocation invocation = request.getInvocation();
        return isTracked(invocation)
                && (invocation.getAttempt() > 1
                        || table.findResult(hashId(user, request.getName(), invocation)) != InvocationTable.NO_RESULT);
    }

    /** Returns whether an attempt of {@code request} has committed the same bytes. */
    boolean hasCommitted(User user, CommitObjectRequest request) {
        return isTracked(request.getInvocation())
                && table.findResult(hashId(user, request.getName(), request.getInvocation())) == hashResult(request);
    }

    /** Makes {@code edit} record the commit of {@code request}, if its repeat could otherwise be told that it has lost a race. */
    void recordCommit(User user, CommitObjectRequest request, CommitObjectEdit.Builder edit) {
        if (isTracked(request.getInvocation()) && request.hasCondition()) {
            edit.getInvocationBuilder()
                    .setId(hashId(user, request.getName(), request.getInvocation()))
                    .setAttempt(request.getInvocation().getAttempt())
                    .setResult(hashResult(request));
        }
    }

    private boolean isTracked(Invocation invocation) {
        return !invocation.getId().isEmpty() && edits.isAtLeast(FeatureVersion.S3_INVOCATIONS);
    }

    private static long hashId(User user, ObjectName name, Invocation invocation) {
        return hashText(String.join(
                "\0",
                user.name(),
                name.getDirectory(),
                name.getKey(),
                name.getUploadId(),
                Integer.toString(name.getPartNumber()),
                invocation.getId()));
    }

    private static long hashResult(CommitObjectRequest request) {
        return hashText(request.getAttributes().getEtag()) | 1;
    }

    private static long hashText(String text) {
        return Hashing.sha256().hashString(text, UTF_8).asLong();
    }
}
