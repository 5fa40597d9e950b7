# `fsck PATH` timed out on a large tree

**Found by** the project's own records (K32, 0590), by extrapolation.

**Cause.** Every operator call had a timeout of 10 minutes, and this one checks about 170,000 blocks a second.

**Fix.** The command adds 100 µs for each block and inode that the active server reports.

**Test.** `AdminCallTest.extendsTheTimeoutOfAPathCheckByTheSizeOfTheFileSystem`. No tree of 95 million blocks was checked.

**Cost.** If the server of such a cluster hangs during the check, the command waits for hours.
