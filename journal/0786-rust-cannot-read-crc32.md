# Rust cannot read a file written with CRC32

Found by an independent tester (a model): deltalake got `ChecksumError` from every node.

**Cause.** hdfs-native 0.12.4 verifies CRC32 with the parameters of POSIX `cksum`.

**Fix.** `BlockRead` announces CRC32C to that client. `PacketSender` verifies the stored checksums and computes the new ones. Sending no
checksums would be simpler, but would leave the network unchecked.

**Test.** `BlockReadTest.sendsCrc32cOfCrc32ReplicaToRustClient`, which failed without the fix. The reproduction read its 3 rows.

**Cost.** A second CRC pass for such reads; not measured.
