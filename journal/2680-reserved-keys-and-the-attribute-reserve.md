# Bugs: a false "deleted", and a full table that refused what would free it

## An S3 delete below `.snapshot`

A delete first looks up the key's file id in the live tree, and succeeds if there is none. A path in a snapshot is not in that tree, so it was reported as deleted while HDFS clients still read it.
`.s3-uploads` and `/.reserved` had the same fault. The lookup and the delete now refuse all three by name, with `AccessDenied`. A batch reports that for the key alone, and goes on.

`InvalidArgument`, which an upload into a snapshot gets, was rejected: it ends a batch. `S3GatewayIT.refusesToDeleteAKeyWithAReservedName` failed before the fix.

## Truncates while the table of extended attributes is full

A truncate stores its marker as a hidden attribute, and asked for as much free space as any `setXAttr`. So did `removeXAttr`, which was the documented remedy, and the delete of an S3 directory key.

| Option | Result |
| --- | --- |
| A table of markers, indexed by inode | Not built. It changes the stored format, needs copies for snapshots, and does not fix `removeXAttr`. |
| Three reserved cells for each inode | Not built. It would lower the limit of inodes by a third. |
| An eighth of the table that only calls which remove data may use | Chosen. It is 8 GiB, and a first truncate takes 96 bytes. No record or table changes. |

The reserve is finite. A truncate of a file in a snapshot also copies that file's attributes into it. `TruncateMarkersTest.truncatesAndRemovesAttributesWhileTheirTableIsFull` failed before the fix.
