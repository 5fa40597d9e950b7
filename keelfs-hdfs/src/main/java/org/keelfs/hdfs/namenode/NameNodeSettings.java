package org.keelfs.hdfs.namenode;

import java.util.List;
import org.keelfs.core.config.ConfigKey;

/** The defaults that KeelFS gives its clients. */
public final class NameNodeSettings {
    public static final ConfigKey<Long> BLOCK_SIZE = ConfigKey.ofBytes(
            "client.block-size",
            "128MiB",
            512,
            "The block size of new files, unless the client chooses one. A multiple of 512 bytes.");

    public static final ConfigKey<Integer> REPLICATION = ConfigKey.ofInt(
            "client.replication", 3, 1, 512, "The replication of new files, unless the client chooses one.");

    public static final List<ConfigKey<?>> KEYS = List.of(BLOCK_SIZE, REPLICATION);

    private NameNodeSettings() {}
}
