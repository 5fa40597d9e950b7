# A truncate during a copy ordered a second one

**Found** by a recorded history of Java clients under failovers, which was run by a developer (a model) who wrote none of the sealing. One of 1,309 copy orders went to a block that
already had its target.

**Cause.** The scheduler compared a copy's version with the block's for equality. After a truncate it cancelled the copy, and did not await the report of one that had finished anyway.
That was right while a truncate replaced the block. Now the longer replica is current.

**Fix.** A copy stays valid while its block is sealed under the same stamp. `AppendDuringRepairTest.keepsARunningCopyThroughATruncate` failed first. The balancer's and the trimmer's
deletions still need the exact version, because that only delays them.

**The checker** had to learn the same rule. It required a listed replica to have exactly the block's length, and a stamp to have one length, which gave 5,517 reports in the first run.
It now accepts a longer replica, and a falling length, only where a recorded truncate ends at that byte. It still compares the bytes of every replica file, and catches its 18 planted errors.
