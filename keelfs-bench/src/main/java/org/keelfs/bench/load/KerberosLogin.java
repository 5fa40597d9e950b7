package org.keelfs.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.hadoop.fs.CommonConfigurationKeys.KERBEROS_TICKET_CACHE_PATH;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.security.UserGroupInformation;
import org.keelfs.cli.cluster.LocalKdc;
import org.keelfs.reference.client.ClientSettings;

/** Passes one user's ticket cache to all clients of a secure cluster, as a part of their settings. */
public final class KerberosLogin {
    private KerberosLogin() {}

    /** Runs {@code kinit} for {@code userName} at the running {@code kdc}, and returns the client settings that name the result. */
    public static Map<String, String> createTicketCache(LocalKdc kdc, String userName) throws IOException {
        Path keytab = kdc.getKeytab(userName);
        String ticketCache = keytab.resolveSibling(userName + ".tickets").toString();
        ProcessBuilder kinit = new ProcessBuilder("kinit", "-k", "-t", keytab.toString(), "-c", ticketCache, userName);
        kinit.environment().put("KRB5_CONFIG", kdc.getConfigFile().toString());
        Process process = kinit.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(output.strip());
        }
        return Map.of(
                KERBEROS_TICKET_CACHE_PATH,
                ticketCache,
                ClientSettings.KERBEROS_CONFIG_KEY,
                kdc.getConfigFile().toString());
    }

    /** Returns a new login, which has its own connections. Unless the cluster is secure, it only states {@code userName}. */
    public static UserGroupInformation createUser(Configuration configuration, String userName) throws IOException {
        String ticketCache = configuration.get(KERBEROS_TICKET_CACHE_PATH);
        if (ticketCache != null) {
            System.setProperty("java.security.krb5.conf", configuration.get(ClientSettings.KERBEROS_CONFIG_KEY));
            UserGroupInformation.setConfiguration(configuration);
        }
        return UserGroupInformation.getBestUGI(ticketCache, userName);
    }
}
