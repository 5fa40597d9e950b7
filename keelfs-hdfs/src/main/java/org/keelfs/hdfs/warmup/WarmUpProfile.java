package org.keelfs.hdfs.warmup;

import java.util.random.RandomGenerator;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.proto.OpenSession.ClientPort;

/** The port, client id and header that make a server take a warm-up's connection for one {@link ClientProfile}. */
enum WarmUpProfile {
    JAVA(ClientPort.SHARED, true, false),
    CONFIGURED_JAVA(ClientPort.JAVA, true, false),
    /** Hadoop's library with the configuration files of Rust. */
    JAVA_ON_RUST_PORT(ClientPort.NATIVE, true, false),
    RUST(ClientPort.NATIVE, true, true),
    JAVA_OR_RUST(ClientPort.SHARED, true, true),
    GO(ClientPort.SHARED, false, false);

    private static final int CLIENT_ID_BYTES = 16;
    private static final byte UUID_VERSION_4 = 0x40;

    private final ClientPort port;
    private final boolean sendsRetryCount;
    private final boolean hasRustId;

    WarmUpProfile(ClientPort port, boolean sendsRetryCount, boolean hasRustId) {
        this.port = port;
        this.sendsRetryCount = sendsRetryCount;
        this.hasRustId = hasRustId;
    }

    ClientPort getPort() {
        return port;
    }

    /** Returns the start of a lease name, from which the server learns the writer's library. */
    String getWriterPrefix() {
        return switch (this) {
            case GO -> "go-hdfs-";
            case RUST -> "hdfs_native_client-";
            case JAVA, CONFIGURED_JAVA, JAVA_ON_RUST_PORT, JAVA_OR_RUST -> "DFSClient_";
        };
    }

    boolean sendsRetryCount() {
        return sendsRetryCount;
    }

    /** Go's id consists of letters and digits. The others are UUIDs, with the version in byte 6 for Java and byte 7 for Rust. */
    byte[] createClientId(RandomGenerator random) {
        byte[] clientId = new byte[CLIENT_ID_BYTES];
        for (int index = 0; index < clientId.length; index++) {
            clientId[index] = (byte) (sendsRetryCount ? random.nextInt() : random.nextInt('a', 'z'));
        }
        if (sendsRetryCount) {
            clientId[6] = this == RUST && random.nextBoolean() ? 0 : UUID_VERSION_4;
            // One Java id in 16 also fits Rust's form.
            clientId[7] = hasRustId || (port != ClientPort.NATIVE && random.nextInt(4) == 0) ? UUID_VERSION_4 : 0;
            clientId[8] = (byte) 0x80;
        }
        return clientId;
    }
}
