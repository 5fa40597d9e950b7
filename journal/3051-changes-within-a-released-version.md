# Changes within a released feature version

**Found by:** Reading commit 6dd30a27, which treated version 4 as unreleased. An independent tester (a model) showed that its S3 gateway failed every upload
while a server of release 0.4.0 was active.

| Change | What 0.4.0 does with it | Now |
| --- | --- | --- |
| `stageObject`, and a commit's `open_source` | Refuses the call; ignores the field, and finds the source open | Only from version 5. Before it, a server refuses the call too, so that no retry moves to one that lacks it. |
| Stopping a watch | Replays it, as the record of an idle watch. Its reader takes the answer for an unwatched path as a gap. | No gate |
| The attribute table's reserve | Nothing: only validation asks for it | No gate |
| Removing a replica's padding earlier | Nothing: the layout is the same | No gate |
| An unknown outcome of a copy; finalizations among a node's running orders; failed nodes among a recovery's members | Asks the node, as after a lost result | No gate |

The replica bound's fields have entries of their own.

A gateway could also remember the cluster's version, but a restore can lower it. So it tries `stageObject` each time, which costs a small upload one more
refused call until finalization.

That commit had also replaced the stored fixture of version 4 by one that later code wrote. The fixture is again one of release 0.4.0, and its log now has the records
of trims, copies, a lease recovery, a lost node, operators' actions and S3 uploads. It has none of delegation tokens, compactions or failed volumes.

A single comparison replayed 105 logs that this release wrote at version 4, from `ReplayTest` and the simulator, with both releases. Every table and section was equal.

**Test:** `UpgradeIT` uploads through a gateway of this release after every step.
