package org.keelfs.gateway.http;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.List;
import org.apache.hadoop.security.AccessControlException;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.keelfs.hdfs.rpc.RpcSettings;
import org.keelfs.hdfs.rpc.TrustedNetworks;

/**
 * Refuses peers outside the trusted networks, and web browsers inside them. Users are not authenticated, so a page that
 * could make a browser send requests would have every user's access.
 */
public final class RequestGuard {
    private final TrustedNetworks trustedNetworks;
    private final List<String> hostNames;

    public RequestGuard(TrustedNetworks trustedNetworks, List<String> hostNames) {
        this.trustedNetworks = trustedNetworks;
        this.hostNames = hostNames;
    }

    public void checkNetwork(Request request) throws AccessControlException {
        if (!trustedNetworks.contains(
                (InetSocketAddress) request.getConnectionMetaData().getRemoteSocketAddress())) {
            throw new AccessControlException("the client is not in " + RpcSettings.TRUSTED_NETWORKS.name());
        }
    }

    public void checkRequest(Request request) throws AccessControlException {
        checkNetwork(request);
        // A page's script or image element sends neither of the first two headers over plain HTTP.
        HttpFields headers = request.getHeaders();
        if (headers.contains(HttpHeader.ORIGIN)
                || headers.contains("Sec-Fetch-Site")
                || String.valueOf(headers.get(HttpHeader.USER_AGENT)).startsWith("Mozilla/")) {
            throw new AccessControlException(
                    "web browsers are refused: a request must have no Origin or Sec-Fetch-Site header,"
                            + " and no User-Agent that starts with Mozilla/");
        }
        // A page whose own name has been rebound to this address can set the User-Agent, but not the Host.
        String host = Request.getServerName(request);
        if (!NetUtil.isValidIpV4Address(host)
                && !NetUtil.isValidIpV6Address(host)
                && hostNames.stream().noneMatch(host::equalsIgnoreCase)) {
            throw new AccessControlException(
                    "'" + host + "' is not a name of this gateway; use its address, or start it with --alias");
        }
    }
}
