# What the repair of a rack of small blocks waits for

**The stated time is still missed: 43–48 s against 15.6 s.** The server's pause between slices is the first limit, and the synthetic nodes are the second. One delay of up to 6 s is fixed.

## Method

900 synthetic nodes hold 10 million blocks of 1 KiB. One rack is stopped and declared lost, which calls for 1,464,324 copies. The servers have 4 of a virtual machine's 32 AMD EPYC processors.
One run each. An independent tester (a model) had 31–32 s with 598b69a9 on another machine.

| Commit | Until the last order, s | Orders | Orders a second | Copies in flight | Nodes' processors idle | Core-seconds withheld, with a `late-rack` run |
| --- | --- | --- | --- | --- | --- | --- |
| 598b69a9 | 47.6 | 1,464,324 | 34,000–44,000 | 300–2,500 | 28–46% | 187 |
| 806c3a2e, without the pause (**rejected**) | 42.7 | **1,469,455** | 23,000–59,000 | 180,000–218,000 | 24–66% | 46 |

## The limits

1. **The pause.** `RepairQueue` works for 150 µs and sleeps for 400 µs. Few copies are in flight, so the nodes wait for the server.
2. **The nodes.** Without the pause every window fills, and a copy waits about 4 s. Their processors are not full; what they wait for was not traced. The 5,131 further orders are probably repeats of
   copies that timed out, but the logs were not kept. A gain of 10%, which the withheld time could explain, does not justify them, so 2e9c61b7 restores the pause.
3. **The apply thread.** With 1 million blocks and every process on 4 cores, it used 22–28 µs for each copy once warm, and the thread that sends orders 9–12 µs. Its profile is flat: 44% chooses and journals copies, 14% handles results, 6% writes digests and 5% handles reports.
   The stated time needs 260,000 copies a second, or 4 µs each. That takes orders that name many blocks, which is a new call.

## An open bug: saturated nodes repeat copies

A window admits 256 small copies as soon as the node has finished one, and nothing shrinks it. With 300 nodes and 1 million blocks on 4 cores, two racks in turn took about 400,000 orders.
Of those, 94,000 failed with the pause and 108,000 without it, nearly all because the source sent no message within the timeout. Each was ordered again. `meetsTheDeadlineOfTheStatusOnSaturatedProcessors` shows the late repair, but does not count the orders.

## A fixed bug: the scan overtook the purge

**Found by** that tester. A scan starts when the loss is journaled, and finds nothing while the lost replicas are still in the map. The next scan waited three times the first one's duration, up to 6 s.

**Fix.** The end of a purge starts a scan without that pause. **Cost:** scans follow each other while a rack is being purged. The gain was not measured by itself.

**Test.** `SmallBlockRepairTest.startsRepairWhenThePurgeEndsAfterASlowScan` failed without it.

806c3a2e also keeps each node's window in one object instead of three hash maps, which had about 8% of that profile. That was not measured by itself either.
