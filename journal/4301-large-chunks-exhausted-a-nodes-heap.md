# Readers of large checksum chunks ended storage nodes

**Found by** an independent tester (a model). About 1,300 slow Go readers of a file with 1 MiB chunks ended each node that had it, for lack of heap.

**Cause.** A verified read kept one whole chunk for as long as it lasted. [0671](0671-memory-for-large-packets.md) had bounded only received packets.

**Fix.** A chunk above 64 KiB is verified in leased memory, which is freed before the first byte is sent. It is then read again in pieces of 64 KiB, each compared with a checksum from the verification.
Sending it from the file without that comparison could pass on bytes that went bad in between. Keeping the lease would let slow readers stall repair.

**Cost.** Such a chunk is read twice and has three checksum passes, for Go, Rust and copies. That was not timed. The default chunk is unaffected.

**Test.** `BlockReadTest.holdsNoLargeChunkWhileItSendsOne`.
