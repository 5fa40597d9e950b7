package org.keelfs.test.blackbox.workload;

import java.nio.file.Files;
import java.nio.file.Path;
import org.keelfs.test.blackbox.history.ClientType;
import org.keelfs.test.blackbox.history.Request.Kind;

/**
 * Withholds the calls that release 0.1.0 is known to answer wrongly, while a process of that release could serve them.
 *
 * @param markerDirectory where the operator creates {@code metadata-upgraded} and {@code storage-upgraded}, each after
 *     the last old process of that kind has exited
 */
public record UpgradeFilter(Path markerDirectory) implements CallFilter {
    @Override
    public boolean permitsCall(ClientType clientType, Kind kind, int blockCount) {
        boolean isRust = clientType == ClientType.RUST;
        return switch (kind) {
            // An old storage node drops the last ack of a client that half-closes its connection.
            case PUT -> !isRust || hasMarker("storage-upgraded");
            case GET -> !isRust || receivesAllLocations(blockCount);
            case GET_CHECKSUM, GET_PREFIX_CHECKSUM, GET_LOCATIONS -> receivesAllLocations(blockCount);
            default -> true;
        };
    }

    /** An old metadata server can list other blocks than those of the range to a caller that asks only once. */
    private boolean receivesAllLocations(int blockCount) {
        return blockCount == 1 || hasMarker("metadata-upgraded");
    }

    private boolean hasMarker(String name) {
        return Files.exists(markerDirectory.resolve(name));
    }
}
