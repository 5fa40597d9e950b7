package org.keelfs.hdfs.namenode;

import org.keelfs.core.config.Configuration;
import org.keelfs.hdfs.rpc.RpcCall;
import org.keelfs.hdfs.rpc.RpcProtocol;
import org.keelfs.metadata.admin.CallbackReply;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.proto.Credential;
import org.keelfs.metadata.namespace.access.User;

/**
 * What a secure server checks before every call, beyond the router's handshake: that a proxy user may act for the caller, and
 * that a token has not ended. Thread-safe.
 */
public final class CallerChecks implements RpcProtocol.Guard {
    private final ProxyUsers proxies;
    private final GroupResolver groups;
    private final ClientService service;

    public CallerChecks(Configuration configuration, GroupResolver groups, ClientService service) {
        proxies = new ProxyUsers(configuration);
        this.groups = groups;
        this.service = service;
    }

    @Override
    public void checkCall(RpcCall call, boolean reachesNamespace, Runnable handler) {
        Credential credential = call.getCredential();
        switch (credential.getMethod()) {
            case KERBEROS -> checkProxy(call, credential.getProxyUser(), handler);
            case TOKEN ->
                checkProxy(call, credential.getProxyUser(), () -> checkToken(call, reachesNamespace, handler));
            case SIMPLE, UNRECOGNIZED ->
                call.fail(new ClientException(ErrorKind.ACCESS_DENIED, "The connection is not authenticated"));
        }
    }

    private void checkToken(RpcCall call, boolean reachesNamespace, Runnable handler) {
        // A standby cannot check a token, so the question for a server's role needs only the handshake.
        if (reachesNamespace || RpcCall.isServerStatusQuery(call.getMethodName())) {
            handler.run();
        } else {
            service.submit(
                    CallRouter.createContext(call, 0),
                    new ClientRequest.CheckCredential(),
                    new CallbackReply<>(_ -> call.resume(handler), call::fail));
        }
    }

    /** {@code proxy} is empty if the caller acts for itself. */
    private void checkProxy(RpcCall call, String proxy, Runnable handler) {
        if (proxy.isEmpty()) {
            handler.run();
            return;
        }
        // A proxy user hands its tokens to jobs on other machines.
        String hostRefusal = call.getCredential().getMethod() == Credential.Method.TOKEN
                ? null
                : proxies.findHostRefusal(proxy, call.getClientHost());
        if (hostRefusal != null) {
            denyProxy(call, proxy, hostRefusal);
            return;
        }
        User user = groups.findResolvedUser(call.getUser());
        if (user != null) {
            checkProxiedUser(call, proxy, user, handler);
        } else {
            groups.resolveUser(
                    call.getUser(),
                    // The retry cache has not seen this attempt, so an earlier one may have taken effect.
                    error -> call.fail(new ClientException(
                            error.getKind(),
                            (call.getHeader().getRetryCount() == 0 ? "" : RpcCall.UNKNOWN_OUTCOME)
                                    + error.getMessage())),
                    resolved -> call.resume(() -> checkProxiedUser(call, proxy, resolved, handler)));
        }
    }

    private void checkProxiedUser(RpcCall call, String proxy, User user, Runnable handler) {
        String refusal = proxies.findUserRefusal(proxy, user);
        if (refusal == null) {
            handler.run();
        } else {
            denyProxy(call, proxy, refusal);
        }
    }

    private void denyProxy(RpcCall call, String proxy, String reason) {
        service.recordCall(CallRouter.createContext(call, 0), "impersonate", /* allowed= */ false);
        call.fail(new ClientException(
                ErrorKind.ACCESS_DENIED,
                "User: " + proxy + " is not allowed to impersonate " + call.getUser() + ": " + reason));
    }
}
