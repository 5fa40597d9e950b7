/**
 * The contract between a storage node's replicas and the code that uses them: the client data path,
 * reports, orders, copies and the scrubber. {@link org.keelfs.storage.replica.ReplicaStore} is the
 * entry point; the {@code volume} package implements it on disks.
 */
@NullMarked
package org.keelfs.storage.replica;

import org.jspecify.annotations.NullMarked;
