# Bug: Spark's streaming and Delta Lake could not write

Found by an independent tester (a model), with Spark 4.1.2 and Delta Lake 4.1.0.

**Symptom.** Every streaming query with a checkpoint on `hdfs://`, and every Delta table there, failed with "Unable to create new block".

**Cause.** Both disable checksums in their code, and storage nodes refused the checksum type NULL.

**Fix.** The first member leaves room for the checksums as it reads a packet, computes CRC32C, and forwards an ordinary packet. So the stored replica, the later members, appends and readers
are as for any other writer, and the later members can run the previous release.

**Cost.** For such a writer, one more read call and one more CRC pass for each packet. Nothing checks its bytes between the client and the first member, as it has asked.

**Test.** `PipelineWriteTest.addsChecksumsToPacketsThatHaveNone`.
