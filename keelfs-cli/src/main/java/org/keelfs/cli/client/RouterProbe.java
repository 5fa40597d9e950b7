package org.keelfs.cli.client;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.security.PrivilegedAction;
import java.time.Duration;
import java.util.Optional;
import javax.net.SocketFactory;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CommonConfigurationKeysPublic;
import org.apache.hadoop.ha.HAServiceProtocol;
import org.apache.hadoop.ha.protocolPB.HAServiceProtocolClientSideTranslatorPB;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.UserGroupInformation;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;

/** Calls a metadata server through its client port, as {@code hdfs haadmin -getServiceState} does. */
public final class RouterProbe {
    private static final int TIMEOUT_MILLIS = 5_000;
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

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
            waitForStatus(proxy);
            return Optional.empty();
        } catch (RemoteException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        } catch (IOException e) {
            return Optional.of(Throwables.getRootCause(e).getClass().getSimpleName());
        }
    }

    /** A router listens before it has a link to its server, and refuses the call until then and while it reconnects. */
    private static void waitForStatus(HAServiceProtocol proxy) throws IOException {
        long deadlineNanos =
                System.nanoTime() + Duration.ofMillis(TIMEOUT_MILLIS).toNanos();
        while (true) {
            try {
                proxy.getServiceStatus();
                return;
            } catch (RemoteException e) {
                if (System.nanoTime() - deadlineNanos >= 0) {
                    throw e;
                }
                Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
            }
        }
    }
}
