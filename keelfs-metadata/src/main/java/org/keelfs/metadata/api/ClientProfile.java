package org.keelfs.metadata.api;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The kind of a client. Only this class infers a kind, from what the client declares and from its RPC header or its lease
 * name. Other code tests the named behaviours. No access decision may depend on a profile, because the client chooses it.
 */
public enum ClientProfile {
    /** Hadoop's client with an unknown configuration. */
    JAVA,
    /** Hadoop's client with the generated configuration, whose streams prefetch whole files. */
    CONFIGURED_JAVA,
    /** A KeelFS gateway. It uses Hadoop's client, and has its own retry policy. */
    GATEWAY,
    /** colinmarc/hdfs, as in rclone. */
    GO,
    /** hdfs-native, as in deltalake. */
    RUST,
    /** An undeclared client whose id fits both {@link #JAVA} and {@link #RUST}, as one id in 16 of each does. */
    JAVA_OR_RUST,
    /** Any other library, such as libhdfs3. */
    OTHER;

    /** The Hadoop setting that becomes a part of the client's name. */
    public static final String NAME_SETTING = "mapreduce.task.attempt.id";

    /** The value of {@link #NAME_SETTING} with which a Hadoop client declares that it never calls {@code hflush}. */
    public static final String MARKED_FLUSHES_NAME = "keelfs-marked-flushes";

    private static final Pattern BARE_UUID = Pattern.compile("[0-9a-f-]{36}");

    /**
     * Returns the profile of a caller. The header overrides a declaration that it contradicts, because several libraries read
     * the same configuration files.
     *
     * @param declared the profile of the router port or of the caller context, or null
     * @param retryCount negative if the client sends none
     */
    public static ClientProfile identifyCaller(
            @Nullable ClientProfile declared, long clientIdHigh, long clientIdLow, int retryCount) {
        if (retryCount < 0) {
            return isAlphanumeric(clientIdHigh) && isAlphanumeric(clientIdLow) ? GO : OTHER;
        }
        // Both ids are version 4 UUIDs. Java's has the version in byte 6, and Rust's, being little-endian, in byte 7.
        boolean fitsJava = (clientIdHigh & 0xf000) == 0x4000;
        boolean fitsRust = (clientIdHigh & 0xf0) == 0x40 && clientIdLow >>> 62 == 2;
        if (!fitsRust) {
            return declared == null || declared == RUST ? JAVA : declared;
        }
        if (!fitsJava) {
            return RUST;
        }
        return declared == null ? JAVA_OR_RUST : declared;
    }

    /** Returns the profile of a lease holder, which is {@link #JAVA}, {@link #GO}, {@link #RUST} or {@link #OTHER}. */
    public static ClientProfile identifyWriter(String clientName) {
        return switch (clientName) {
            case String name when name.startsWith("DFSClient_") -> JAVA;
            case String name when name.startsWith("go-hdfs-") -> GO;
            case String name when name.startsWith("hdfs_native_client-") -> RUST;
            default -> OTHER;
        };
    }

    /** Like {@link #identifyWriter}, for the name on a connection to a storage node, where hdfs-native sends a bare UUID. */
    public static ClientProfile identifyDataClient(String clientName) {
        ClientProfile profile = identifyWriter(clientName);
        return profile == OTHER && BARE_UUID.matcher(clientName).matches() ? RUST : profile;
    }

    /**
     * Returns whether the lease holder {@code clientName} sets {@code syncBlock} or {@code lastPacketInBlock} in every packet on whose
     * ack a call returns. Hadoop's {@code hflush} marks no packet, and at a packet boundary it sends none.
     */
    public static boolean marksFlushes(String clientName) {
        return switch (identifyWriter(clientName)) {
            case GO, RUST -> true;
            default -> clientName.startsWith("DFSClient_" + MARKED_FLUSHES_NAME + "_");
        };
    }

    /** Returns whether the client is known to use Hadoop's library. */
    public boolean usesHadoopLibrary() {
        return this == JAVA || this == CONFIGURED_JAVA || this == GATEWAY;
    }

    /** Returns whether the client may append to a block without committing a new generation stamp first. */
    public boolean mayAppendWithoutNewStamp() {
        return !usesHadoopLibrary();
    }

    /** Returns whether a retry of a call may have another call id than its first attempt. */
    public boolean mayRetryWithNewCallId() {
        return !usesHadoopLibrary() && this != GO;
    }

    /** Returns whether the client may send a call to another router while an attempt of it waits at the first. */
    public boolean mayDuplicateCallsAcrossRouters() {
        return usesHadoopLibrary() || this == JAVA_OR_RUST;
    }

    /** Returns whether two processes may have the same client id, so that only the connection tells their calls apart. */
    public boolean mayShareClientId() {
        return this == GO;
    }

    /** Returns whether a writer can drop a failed pipeline member and continue. */
    public boolean canRecoverPipeline() {
        return this != GO;
    }

    /** Returns whether a writer may ask for its next block although the last one has failed, or after it has forgotten that block. */
    public boolean mayMisstateLastBlock() {
        return this == GO;
    }

    /** Returns whether every version of the library names an open file by its id, and not only by its path. */
    public boolean namesFilesById() {
        return usesHadoopLibrary() || this == RUST;
    }

    /** Returns whether a pipeline update states the length that the writer has buffered, which no replica need have. */
    public boolean statesBufferedLength() {
        return this == RUST;
    }

    /** Returns whether a reader returns every byte that a storage node sends, also beyond the requested range. */
    public boolean returnsBytesBeyondRange() {
        return this == GO;
    }

    /** Returns whether a write fails if the first pipeline member does not answer the setup, although others would. */
    public boolean needsLiveFirstMember() {
        return this == RUST;
    }

    /** Returns whether the client may lose a call that it starts just before it reads the end of its connection. */
    public boolean mayLoseCallsAtClose() {
        return this == RUST || this == JAVA_OR_RUST;
    }

    /**
     * Returns whether a reader takes a file's length from its status, fetches the locations once, and asks no storage node for
     * the length of an open block.
     */
    public boolean readsWithStatusLength() {
        return this == GO || this == RUST || this == JAVA_OR_RUST;
    }

    /** Returns whether every request for locations gets exactly its range, because the client's streams prefetch whole files. */
    public boolean needsExactRanges() {
        return this == CONFIGURED_JAVA || this == GATEWAY;
    }

    /** Returns whether a stream may fetch blocks by path, without comparing them with those of its open. */
    public boolean mayFetchLaterRanges() {
        return this == JAVA || this == CONFIGURED_JAVA || this == OTHER;
    }

    /** Returns whether a read must fail with {@code BlockMissingException}, because programs skip a file after a retryable error. */
    public boolean needsBlockMissingException() {
        return this == JAVA || this == CONFIGURED_JAVA;
    }

    /** Returns whether a stream waits for an unreported block in a request for only that block, so that its opens need not wait. */
    public boolean waitsForSingleBlocks() {
        return this == GATEWAY;
    }

    /** Returns whether the client is known to retry a retryable error for at least ten minutes. */
    public boolean retriesForMinutes() {
        return this == CONFIGURED_JAVA;
    }

    private static boolean isAlphanumeric(long bytes) {
        for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
            byte value = (byte) (bytes >> shift);
            if (value <= 0 || !Character.isLetterOrDigit(value)) {
                return false;
            }
        }
        return true;
    }
}
