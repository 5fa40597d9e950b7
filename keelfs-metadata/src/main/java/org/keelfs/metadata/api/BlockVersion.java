package org.keelfs.metadata.api;

/** A block as a client names it: its id, generation stamp and length in bytes. */
public record BlockVersion(long blockId, long generation, long length) {}
