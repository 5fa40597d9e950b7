/**
 * The replica store on disks. {@link org.keelfs.storage.volume.DiskReplicaStore} is the entry point, and
 * {@link org.keelfs.storage.volume.VolumeFormatter} prepares its directories. Each replica is one file that
 * holds two header slots, checksums and data; its name carries what a block report needs, so that the
 * start-up scan opens only the replicas that were being written.
 */
@NullMarked
package org.keelfs.storage.volume;

import org.jspecify.annotations.NullMarked;
