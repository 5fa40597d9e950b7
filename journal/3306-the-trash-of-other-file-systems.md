# Bug: the generated configuration turned on the trash of other file systems

Found by an independent tester (a model).

**Symptom.** `hadoop fs -rm -r s3a://...` copied a private tree to a trash that everyone could read, and that never expired.

**Cause.** The generated `fs.trash.interval` of 100 years applies to every file system. It kept `-expunge` from deleting checkpoints whose names lack the protecting suffix.

**Fix.** The key is gone. The shell takes the interval of `hdfs://` from the server, and the server has named its checkpoints with the suffix since feature version 4. The other generated keys
that are not HDFS's own are timeouts of Hadoop's RPC, and the login method.

**Cost.** A plain `-expunge` deletes a checkpoint that was copied from HDFS, until a server has added the suffix. The test of that case is gone with the key.

**Test.** `SharedClusterIT.removalFromAnotherFileSystemUsesNoTrash`. `expungeKeepsACheckpointWithHadoopsDefaultInterval` now runs with the generated configuration.
