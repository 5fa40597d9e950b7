# A node was decommissioned although it alone had an open block's closed bytes

**Found by.** An independent tester (a model), `decommission-ignores-lost-open-block`.

**Symptom.** A Go append left out a restarting holder, and its only member then died. That holder became `DECOMMISSIONED` at once, and removing it lost the file.

**Cause.** Only the members depended on an open block, although recovery uses other holders too.

**Fix.** While an open block has too few serving members, it also holds the drain of every node with a replica of at least the committed stamp.
With no serving member, such a node drains again if it is decommissioned. An open block whose members are all lost holds every drain, as a lost
closed one does ([1160](1160-drain-beside-an-unreported-replica.md)), because a holder does not report a file that it cannot open.

**Test.** In `ServiceStateTest`, `keepsDrainingAHolderOutsideAShortPipelineUntilItsBlockIsRepaired`,
`keepsDrainingAHolderWhoseFileIsMissingWhileEveryMemberOfItsOpenBlockIsLost` and `decommissionedHolderDrainsAgainOnlyWhenItsOpenBlockHasNoServingMember`
failed without the fix. The reproduction passes.

**Cost.** Such a drain waits until the file is closed, recovered or deleted. `admin nodes` names the remedy.
