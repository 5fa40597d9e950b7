# Two voters could elect a server after a third had begun to vote

**Found by:** `model/membership.pml`, and left open in 1980. It now fails in the simulator too.

**How it showed:** The change that lets a third node vote commits, and one of the two earlier voters stops before it hears so. The other commits with the third, and
returns with an old disk. A server with the earlier membership takes the two for every node, and loses the commit.

**Cause:** "Every node has promised" meant the voters that the candidate knew. From an even number, one more voter tolerates one more old disk, so those two sets need not share a current disk. The same holds from four to five.

**Fix:** Both voters know the third as joining, because a node stores a membership before the next change. So beside an even number of voters, a joining node must promise too, or say that it has no vote.
It counts in no majority, and its log is not adopted. 1980 had assumed that a fix would stop every restart of two nodes while a server is down.

**Cost:** That restart waits only if a joining node is down as well. With four voters a candidate always syncs its epoch to its watermark, as with two.

**Tests:** `MemberChangeTest.twoVotersWithAnOldDiskDoNotElectWithoutTheJoiningNode`. The model's case `SHRINK OLD_DISK=0` now restores the disk at any time after the commit: 1.4 million states.
