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

    private final Configuration configuration;
    private final LinkedHashMap<String, DistributedFileSystem> fileSystemsByUser = new LinkedHashMap<>();

    UserFileSystems(Configuration configuration) {
        this.configuration = configuration;
        // WebHDFS applies no umask to a requested permission.
        FsPermission.setUMask(configuration, new FsPermission(0));
    }

    synchronized DistributedFileSystem getFileSystem(String user) throws IOException, InterruptedException {
        DistributedFileSystem fileSystem = fileSystemsByUser.get(user);
        if (fileSystem == null) {
            fileSystem = UserGroupInformation.createRemoteUser(user)
                    .doAs((PrivilegedExceptionAction<DistributedFileSystem>) this::openFileSystem);
        }
        fileSystemsByUser.putLast(user, fileSystem);
        if (fileSystemsByUser.size() > MAX_USER_COUNT) {
            // A request may still use it, so it is not closed. Its connection and lease renewal end when they are idle.
            fileSystemsByUser.pollFirstEntry();
        }
        return fileSystem;
    }

    private DistributedFileSystem openFileSystem() throws IOException {
        DistributedFileSystem fileSystem = new DistributedFileSystem();
        fileSystem.initialize(DistributedFileSystem.getDefaultUri(configuration), configuration);
        return fileSystem;
    }
}
