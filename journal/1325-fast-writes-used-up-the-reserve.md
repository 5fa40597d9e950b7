# Fast writes used up a volume's reserve

**Found by:** An independent tester (a model), once: four of six volumes had 0 to 8 MiB of their 20 MiB reserve left.

**Cause:** A volume became full only at its periodic check, so it took new replicas for up to a second too long. The copies of truncates did the same.

**Fix:** The volume counts its written bytes, and starts a check once they reach the usable space of the last one.
The check for a copy into the reserve now purges the trash first, which is the node's part of [1209](1209-consecutive-truncates-on-full-nodes.md).

**Tests:** `PrefixCopyReserveTest.becomesFullBeforeThePeriodicCheckOnceWritesReachTheReserve` and `copiesPrefixIntoTheSpaceOfAReplicaThatWasJustDeleted` failed before the fix.

**Cost:** One atomic addition for each packet. Replicas that are already open still write into the reserve, which is its purpose.

**Still open:** A truncate can fail until the server has ordered the deletion of the previous one's block, up to half a second later. Waiting for that would hold the call
for an unknown time on nodes that are really full. `FullNodeTruncateTest.truncatesFilesWithoutAnInterval` is expected to fail.
