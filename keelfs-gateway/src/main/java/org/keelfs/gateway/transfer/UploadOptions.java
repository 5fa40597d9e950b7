package org.keelfs.gateway.transfer;

import org.apache.hadoop.fs.permission.FsPermission;

/**
 * How an upload creates its file.
 *
 * @param creates whether the path may be absent
 * @param overwrites whether the path may name a file
 * @param createsParent whether missing directories are created
 */
public record UploadOptions(
        boolean creates,
        boolean overwrites,
        boolean createsParent,
        FsPermission permission,
        short replication,
        long blockSize) {}
