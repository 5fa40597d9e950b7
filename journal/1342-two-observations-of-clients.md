# An empty read of rclone, and failed composite checksums

**Found by.** Independent testers (models), as untraced observations. A developer (a model) repeated both on real processes. In both, every answer of the server is right.

**`rclone cat` printed nothing and exited with 0 during a rename.** It looks the file up, then lists the parent with a filter for that name, and prints what matches. The listing equals
that of any other command, and correctly lacks the renamed file. Beside a loop of renames, 115 of 273 runs of rclone 1.73 ended so, and the debug log of none showed an open. Each of the
26 runs that opened the file returned all of it or an error.

**`getFileChecksum` failed with "Fail to get block MD5".** Go writes CRC32 blocks, and Java CRC32C. In `COMPOSITE_CRC` mode, Hadoop's `FileChecksumHelper` rejects a block of another type than
the first, and reports that as a failure of each node. A 45 s run of the same workload without faults had 32 such failures in 742 calls, all in directories that Go writes. All 98 errors
that the client logged for them were "MIXED is not supported for COMPOSITE_CRC". The original histories were deleted, so their 97 failures are attributed by inference.

**Changed.** docs/clients.md describes both.
