package org.keelfs.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import org.keelfs.cli.config.NodeSettings;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.LocalDisk;
import org.keelfs.core.disk.RecordFile;
import org.keelfs.core.member.ServerDirectory;
import org.keelfs.core.member.proto.Membership;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a router's list of servers for its next start. It writes only if the configuration is outdated, and a failure costs only that. */
final class RouterServerFile {
    private static final Logger LOG = LoggerFactory.getLogger(RouterServerFile.class);

    private final Disk disk = new LocalDisk();
    private final Path directory;
    private final Path file;

    private RouterServerFile(Path directory) {
        this.directory = directory;
        file = directory.resolve(ServerDirectory.FILE_NAME);
    }

    /** Returns the servers of the router called {@code name}, and saves each later change in its {@code node.directory}. */
    static ServerDirectory loadServers(Configuration configuration, String name) {
        return loadServers(configuration, NodeSettings.getDirectory(configuration, name));
    }

    static ServerDirectory loadServers(Configuration configuration, Path directory) {
        RouterServerFile store = new RouterServerFile(directory);
        ServerDirectory servers = new ServerDirectory(configuration, store.readMembership());
        servers.addListener(() -> Thread.startVirtualThread(() -> store.saveMembership(servers)));
        return servers;
    }

    private Membership readMembership() {
        try {
            if (disk.exists(file)) {
                return RecordFile.VERSIONED.readRecord(disk, file, Membership.parser());
            }
        } catch (IOException e) {
            LOG.warn("Cannot read {}, so this router starts with the configured servers: {}", file, e.toString());
        }
        return Membership.getDefaultInstance();
    }

    private synchronized void saveMembership(ServerDirectory servers) {
        try {
            Membership membership = servers.getMembershipToStore();
            if (membership.getVersion() > 0 || disk.exists(file)) {
                disk.createDirectories(directory);
                RecordFile.VERSIONED.writeRecord(disk, file, membership);
            }
        } catch (IOException e) {
            LOG.warn(
                    "Cannot write {}, so update {} before this router restarts: {}",
                    file,
                    ClusterSettings.METADATA_SERVERS.name(),
                    e.toString());
        }
    }
}
