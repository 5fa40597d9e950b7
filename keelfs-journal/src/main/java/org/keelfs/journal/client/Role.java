package org.keelfs.journal.client;

import org.keelfs.journal.protocol.LinkObserver;

/** A state of {@link RoleMachine}, which receives the events of the links. After each, {@link #advance} decides on the next role. */
interface Role extends LinkObserver {
    default void onWatermarkSaved() {}

    /** Gives up the epoch, if this role holds one and is not already doing so. */
    default void handOver(HandoverPolicy.Successor successor) {}

    default void advance() {}
}
