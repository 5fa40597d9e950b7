package org.keelfs.cli.client;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.security.PrivilegedAction;
import java.util.Optional;
import javax.net.SocketFactory;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CommonConfigurationKeysPublic;
import org.apache.hadoop.ha.protocolPB.HAServiceProtocolClientSideTranslatorPB;
import org.apache.hadoop.security.UserGroupInformation;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;

/** Calls a metadata server through its client port, as {@code hdfs haadmin -getServiceState} does. */
public final class RouterProbe {
    private static final int TIMEOUT_MILLIS = 5_000;

    private RouterProbe() {}

    /** Returns why the router of {@code server} gave no answer from that server, or empty if it did. */
    public static Optional<String> findFailure(NodeAddress server) {
        PrivilegedAction<Optional<String>> probe = () -> callServer(server);
        return UserGroupInformation.createRemoteUser("keelfs-probe").doAs(probe);
    }

    private static Optional<String> callServer(NodeAddress server) {
        Configuration configuration = new Configuration(false);
        configuration.setInt(CommonConfigurationKeysPublic.IPC_CLIENT_CONNECT_MAX_RETRIES_KEY, 0);
        configuration.setInt(CommonConfigurationKeysPublic.IPC_CLIENT_CONNECT_MAX_RETRIES_ON_SOCKET_TIMEOUTS_KEY, 0);
        configuration.setInt(CommonConfigurationKeysPublic.IPC_CLIENT_CONNECT_TIMEOUT_KEY, TIMEOUT_MILLIS);
        try (var proxy = new HAServiceProtocolClientSideTranslatorPB(
                server.resolve(Port.MAIN), configuration, SocketFactory.getDefault(), TIMEOUT_MILLIS)) {
            proxy.getServiceStatus();
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of(Throwables.getRootCause(e).getClass().getSimpleName());
        }
    }
}
