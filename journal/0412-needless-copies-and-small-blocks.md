# Needless copies, and the stated time of small blocks

Copy orders in `NeedlessCopyTest`, on nine simulated nodes in three racks:

| Case | 1304c9b | Now | Change |
| --- | --- | --- | --- |
| A copy's result is lost in a one-way partition | 2 | 1 | The target is awaited and asked, like a pipeline member. It does not deny a replica that it is still receiving. |
| A rack loses power, and 100 blocks are written without it | 300 | At most 12 | A node gets four copies until it finishes one: 36 by itself, because failed connections were retried. Skipping nodes with a late heartbeat does the rest. |
| A lost rack returns node by node; 30 copies were due | 48 | 30 | The rack rule waits for the rack's other nodes, up to the absence timeout after the last return. |

Awaiting has a price: if the target has died, its blocks in flight wait for its absence timeout, as they would had the copy just finished.
An order on a connection that was never established is known to have failed, and does not wait. A new active that cannot hear a target
does not know of its predecessor's order, and still repeats it. It also does not know that a rack is returning.

## P5

[0320](0320-black-box-check-of-the-runbooks.md) missed the stated time with 7,466 small copies at 560 a second, and stays a failure. No copy
rate meets a bound in bytes alone, so each missing replica now counts as at least 256 KiB, or about 300 copies a second at the default bandwidth.
`RepairSchedulerTest` still requires its repairs to meet the former, shorter time.
