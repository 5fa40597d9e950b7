# A returning volume unlisted current replicas

**Found by** an independent tester (a model), and again by the [simulator's check](3001-the-check-of-repair.md) (seed 3000720).

**Symptom.** A failed volume returned to a running node, and 29 to 53 truncated blocks that had been repaired to the node's other volume were copied again.

**Cause.** The node prefers the longer file of a block, and a repair copy of a sealed block has only the prefix. It unlisted the copy before the volume was in service, so the server got a removal long before the volume's report.

**Fix.** A finalized replica stays listed until the volume serves. The node then reports the better file first, and the removal second. Always keeping the listed file would be simpler, but it can be the stale one.

**Test.** `ReturningVolumeTest.copiesNothingWhenALongerFileOfATruncatedBlockReturns` checks the server's replica count at every step. Its first version counted only orders, and passed without the fix.
