package org.keelfs.journal.client;

import org.keelfs.journal.protocol.LinkObserver;

/** A state of {@link RoleMachine}, which receives the events of the links. After each, {@link #advance} decides on the next role. */
interface Role extends LinkObserver {
    default void onWatermarkSaved() {}

    default void advance() {}
}
