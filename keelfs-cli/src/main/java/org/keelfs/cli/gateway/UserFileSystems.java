package org.keelfs.cli.gateway;

import java.io.IOException;
import java.security.PrivilegedExceptionAction;
import java.util.LinkedHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.security.UserGroupInformation;

/** The Hadoop clients of the most recent users. Thread-safe. */
final class UserFileSystems {
    private static final int MAX_USER_COUNT = 1000;

    /** A user, and the Hadoop client that its requests share. */
    record UserClient(UserGroupInformation user, DistributedFileSystem sharedFileSystem) {
        /** Returns a client with a name of its own, whose leases no other request renews. The caller closes it. */
        DistributedFileSystem openPrivateFileSystem() throws IOException {
            return openFileSystem(user, sharedFileSystem.getConf());
        }
    }

    private final Configuration configuration;
    private final LinkedHashMap<String, UserClient> fileSystemsByUser = new LinkedHashMap<>();

    UserFileSystems(Configuration configuration) {
        this.configuration = configuration;
        // This loads the name rules, which createRemoteUser needs for a name with a domain.
        var _ = UserGroupInformation.isSecurityEnabled();
        // WebHDFS applies no umask to a requested permission.
        FsPermission.setUMask(configuration, new FsPermission(0));
    }

    synchronized UserClient getClient(String user) throws IOException {
        UserClient client = fileSystemsByUser.get(user);
        if (client == null) {
            UserGroupInformation identity = UserGroupInformation.createRemoteUser(user);
            client = new UserClient(identity, openFileSystem(identity, configuration));
        }
        fileSystemsByUser.putLast(user, client);
        if (fileSystemsByUser.size() > MAX_USER_COUNT) {
            // A request may still use it, so it is not closed. Its connection and lease renewal end when they are idle.
            fileSystemsByUser.pollFirstEntry();
        }
        return client;
    }

    private static DistributedFileSystem openFileSystem(UserGroupInformation user, Configuration configuration)
            throws IOException {
        try {
            return user.doAs((PrivilegedExceptionAction<DistributedFileSystem>) () -> {
                DistributedFileSystem fileSystem = new DistributedFileSystem();
                fileSystem.initialize(DistributedFileSystem.getDefaultUri(configuration), configuration);
                GatewayProxyProvider.installProvider(fileSystem);
                return fileSystem;
            });
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while opening a Hadoop client", e);
        }
    }
}
