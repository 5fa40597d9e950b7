package org.keelfs.storage.copy;

import java.time.Duration;
import org.keelfs.core.net.Port;
import org.keelfs.core.net.Protocol;
import org.keelfs.storage.copy.proto.CopyPiece;
import org.keelfs.storage.copy.proto.CopyRequest;
import org.keelfs.storage.replica.ChecksumFormat;

/** The connection from a copy's target to its source; see copy.proto. */
final class CopyProtocol {
    /** The data in one piece, rounded to whole checksum chunks. */
    static final int PIECE_BYTES = 256 * 1024;

    /** The most bytes of a copy that the target requests beyond those that it has written. */
    static final int WINDOW_BYTES = 4 * PIECE_BYTES;

    static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(1);

    /** The target closes a connection after an interval this long without even a keep-alive message. */
    static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(5);

    /** Either end gives up after an interval this long with no piece or request, as when the other's disk hangs. */
    static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

    static final Protocol<CopyRequest, CopyPiece> PROTOCOL = new Protocol<>(
            "copy", 2, Port.PEER, CopyRequest.parser(), CopyPiece.parser(), 2 * ChecksumFormat.MAX_CHUNK_BYTES);

    private CopyProtocol() {}
}
