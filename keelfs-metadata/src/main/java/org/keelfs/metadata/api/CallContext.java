package org.keelfs.metadata.api;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.proto.Credential;
import org.keelfs.metadata.proto.CallIdentity;

/**
 * Who sent a call, and the identity by which a retry of it is recognized.
 *
 * @param user the user name that the client stated, or that its {@code credential} stands for
 * @param clientIdHigh the first 8 bytes of the client's 16-byte id; both halves are 0 if it sent none
 * @param clientIdLow the last 8 bytes of the client's id
 * @param callId the client's call number, which a retry repeats
 * @param retryCount the number of earlier attempts, or a negative value if the client does not say
 * @param clientHost the client's IP address, used for replica placement and ordering
 * @param groups the user's groups according to {@code security.group-source}
 */
public record CallContext(
        String user,
        long clientIdHigh,
        long clientIdLow,
        int callId,
        int retryCount,
        String clientHost,
        Set<String> groups,
        CallOrigin origin,
        ClientProfile profile,
        Credential credential,
        @Nullable ResolvedPaths resolvedPaths) {

    /** Creates the context of a client with simple authentication. */
    public CallContext(
            String user,
            long clientIdHigh,
            long clientIdLow,
            int callId,
            int retryCount,
            String clientHost,
            Set<String> groups,
            CallOrigin origin,
            ClientProfile profile) {
        this(
                user,
                clientIdHigh,
                clientIdLow,
                callId,
                retryCount,
                clientHost,
                groups,
                origin,
                profile,
                Credential.getDefaultInstance(),
                null);
    }

    /** Creates the context of a client that declares no profile. */
    public CallContext(
            String user, long clientIdHigh, long clientIdLow, int callId, int retryCount, String clientHost) {
        this(
                user,
                clientIdHigh,
                clientIdLow,
                callId,
                retryCount,
                clientHost,
                Set.of(),
                CallOrigin.UNKNOWN,
                ClientProfile.identifyCaller(null, clientIdHigh, clientIdLow, retryCount));
    }

    /** Returns whether a retry of this call can be told from a new call. */
    public boolean hasCallIdentity() {
        return callId >= 0 && (clientIdHigh != 0 || clientIdLow != 0);
    }

    public CallContext withClientHost(String newClientHost) {
        return new CallContext(
                user,
                clientIdHigh,
                clientIdLow,
                callId,
                retryCount,
                newClientHost,
                groups,
                origin,
                profile,
                credential,
                resolvedPaths);
    }

    public CallContext withGroups(Set<String> newGroups) {
        return new CallContext(
                user,
                clientIdHigh,
                clientIdLow,
                callId,
                retryCount,
                clientHost,
                newGroups,
                origin,
                profile,
                credential,
                resolvedPaths);
    }

    public CallContext withOrigin(CallOrigin newOrigin) {
        return new CallContext(
                user,
                clientIdHigh,
                clientIdLow,
                callId,
                retryCount,
                clientHost,
                groups,
                newOrigin,
                profile,
                credential,
                resolvedPaths);
    }

    public CallContext withProfile(ClientProfile newProfile) {
        return new CallContext(
                user,
                clientIdHigh,
                clientIdLow,
                callId,
                retryCount,
                clientHost,
                groups,
                origin,
                newProfile,
                credential,
                resolvedPaths);
    }

    public CallContext withCredential(Credential newCredential) {
        return new CallContext(
                user,
                clientIdHigh,
                clientIdLow,
                callId,
                retryCount,
                clientHost,
                groups,
                origin,
                profile,
                newCredential,
                resolvedPaths);
    }

    /** Asks the namespace to enter the paths that the call means into {@code paths}. */
    public CallContext withResolvedPaths(ResolvedPaths paths) {
        return new CallContext(
                user,
                clientIdHigh,
                clientIdLow,
                callId,
                retryCount,
                clientHost,
                groups,
                origin,
                profile,
                credential,
                paths);
    }

    /** Returns the key of the call in the retry cache. */
    public CallIdentity createIdentity() {
        return buildIdentity().build();
    }

    /** Returns the identity of a record that binds the client's equal requests to this attempt's router. */
    public CallIdentity createBindingIdentity() {
        return buildIdentity().setBoundRouterId(origin.routerId()).build();
    }

    private CallIdentity.Builder buildIdentity() {
        return CallIdentity.newBuilder()
                .setClientIdHigh(clientIdHigh)
                .setClientIdLow(clientIdLow)
                .setCallId(callId)
                .setRequestHash(origin.requestHash())
                .setConnectionId(origin.connectionId());
    }
}
