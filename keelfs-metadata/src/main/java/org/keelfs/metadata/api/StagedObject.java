package org.keelfs.metadata.api;

import org.jspecify.annotations.Nullable;

/** The open temporary file of an upload. If {@code firstBlock} is null, the writer asks for that block as usual. */
public record StagedObject(FileStatus status, @Nullable LocatedBlock firstBlock) {}
