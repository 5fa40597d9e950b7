# A checkpoint of a million large leases caused a failover

**Found by** the project's own records (0887).

**Cause.** The encoded leases, about 750 MB, stayed on the heap until their last chunk was written. In a traced run, the young collections that copied
them paused the active server for 379 and 465 ms, and the standby was elected during the first.

**Fix.** A section is a `ByteSource`. `FieldCodec` encodes 256 messages at a time, as `StateSnapshot` fills each chunk. The bytes are unchanged.

**Test.** `LargeSectionTest.encodesLeasesOnlyAsTheirChunkIsRead`.

**Rerun.** In `namespace/open-files-exhaust-heap`, `admin checkpoint` returned 0 with no election. The standby stored a checkpoint of all 990,000
leases too, and both servers loaded it in about 10 s. The active server's pauses were 3 to 72 ms, except the first, of 243 ms. One of 251 ms had come
while the files were being opened. The machine's load was about 70. It returned 0 in two more runs.

**Cost.** Two more passes over the leases compute the section's size. Loading still holds the whole section.
