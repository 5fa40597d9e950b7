package org.keelfs.hdfs.namenode;

import org.keelfs.core.config.ClusterSecret;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.api.proto.Credential;

/**
 * Marks each call whose delegation token has a retired key, because the token's signature is verified only in the handshake. The
 * namespace has no secret, and refuses such a call as it does that of a cancelled token. Thread-safe.
 */
record RetiredKeyMarker(ClientService delegate, ClusterSecret secret) implements ClientService {
    @Override
    public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
        Credential credential = context.credential();
        boolean retired = credential.getMethod() == Credential.Method.TOKEN
                && secret.findKey(credential.getTokenKeyId()).isEmpty();
        delegate.submit(
                retired
                        ? context.withCredential(
                                credential.toBuilder().setTokenKeyRetired(true).build())
                        : context,
                request,
                reply);
    }

    @Override
    public void recordCall(CallContext context, String command, boolean allowed) {
        delegate.recordCall(context, command, allowed);
    }
}
