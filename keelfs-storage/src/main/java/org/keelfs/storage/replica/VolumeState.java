package org.keelfs.storage.replica;

/** The condition of a configured volume. */
public enum VolumeState {
    /** The start-up scan is running, so the inventory is not known yet. */
    SCANNING,
    /** The inventory is complete and the volume accepts new replicas. */
    HEALTHY,
    /** The inventory is complete and readable, but there is no space for new replicas. */
    FULL,
    /** The directory is absent or not formatted. The node leaves it untouched. */
    MISSING,
    /** A disk operation exceeded its deadline. The replicas are unknown, not lost, until the next scan. */
    TIMED_OUT,
    /** I/O errors took the volume out of service until it passes a test write and a scan. Its inventory is void. */
    FAILED;

    /** Returns whether the volume's inventory is complete and its replicas are readable. */
    public boolean isServing() {
        return this == HEALTHY || this == FULL;
    }
}
