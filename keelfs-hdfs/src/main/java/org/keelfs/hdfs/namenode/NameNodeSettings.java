package org.keelfs.hdfs.namenode;

import java.util.List;
import org.keelfs.core.config.ConfigKey;
import org.keelfs.metadata.namespace.Limits;

/** The defaults that KeelFS gives its clients. */
public final class NameNodeSettings {
    static final int BYTES_PER_CHECKSUM = 512;

    public static final ConfigKey<Long> BLOCK_SIZE = createBlockSizeKey();

    public static final ConfigKey<Integer> REPLICATION = ConfigKey.ofInt(
            "client.replication",
            3,
            1,
            Limits.MAX_REPLICATION,
            "The replication of new files, unless the client chooses one.");

    public static final List<ConfigKey<?>> KEYS = List.of(BLOCK_SIZE, REPLICATION);

    private NameNodeSettings() {}

    private static ConfigKey<Long> createBlockSizeKey() {
        ConfigKey<Long> size = ConfigKey.ofBytes(
                "client.block-size",
                "128MiB",
                BYTES_PER_CHECKSUM,
                "The block size of new files, unless the client chooses one.");
        return new ConfigKey<>(
                size.name(),
                size.defaultText(),
                size.description(),
                "a multiple of 512 bytes up to 16GiB, in B, KiB, MiB or GiB",
                text -> {
                    long bytes = size.parser().apply(text);
                    if (bytes % BYTES_PER_CHECKSUM != 0 || bytes > Limits.MAX_BLOCK_SIZE) {
                        throw new IllegalArgumentException(
                                bytes + " is too large, or not a whole number of checksum chunks");
                    }
                    return bytes;
                });
    }
}
