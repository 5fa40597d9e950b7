# Raising the order rate

**Found by** an independent tester (a model): a rack of small blocks took two to three times its stated time. [3570](3570-the-order-rate-of-a-rack.md) has the first profile.

**The peak rate has more than doubled, but no run has met the stated time.** There were two runs with the 900 nodes and 10 million blocks of 3570. Other programs took much of the machine's 32 processors during both:
its load average ended at 130 and at 200, which includes the run's own threads.

| | First run | Second run | 3570 |
| --- | --- | --- | --- |
| Orders a second, in the best 10 s | 110,000 | 78,000 | 34,000–44,000 |
| Apply thread for each copy | 9.1 µs | 10.9 µs | |
| Until the last copy; 15.6 s are stated | 30.9 s | **56.5 s** | 47.6 s |
| Orders for 1,464,324 copies | **1,490,831** | 1,464,324 | 1,464,324 |

The second run had no election. It ordered almost nothing for its first 11 s, and little from its 35th to its 53rd. Neither gap was traced.

The first run ordered almost nothing between its 7th and 16th second. That and the 26,507 further orders fit a failover, which cancels the copies in flight: there were 22,692 before the gap, and no copy failed.
This is a guess, because the logs were not kept. A second rack in that run was not measured, because neither server answered a status call within 2 s.
At 110,000 a second, the rack's copies take 13 s after the first second or two. At 95 million blocks the formula needs about 230,000 a second, which one thread at 9 µs cannot reach.

## Changes

| Change | Why |
| --- | --- |
| A slice of repair follows the last one without a pause, unless nodes are busy | The pause left the apply thread idle for 73% of the time. Calls still wait for at most one slice of 150 µs, and one batch of 64 results. [4001](4001-saturated-nodes-repeated-copies.md) made its removal safe. |
| The orders of small copies to one node are one message every 50 ms | Each cost a system call at both ends, and so did its result and its two reports. |
| A slice hands its orders over in one task, and results return in batches | Each had a task of its own on two threads. |
| A source keeps its four targets for 10 s instead of 2, and waits for them | Opening and closing connections was about a quarter of the nodes' loop. |
| A target parses a source's address once for each connection | Three regular expressions were compiled for each copy, which was 6% of that loop. |
| A bit set of present volumes, and fewer reads of the clock | They were 10% and 5% of the apply thread. The gain was within the noise. |

## On four cores

Every process shares 4 cores of a busy virtual machine, so the nodes and the journal limit the rate. 300 synthetic nodes hold 1 million blocks of 1 KiB. Two racks are lost in turn, the second under 1,000 client operations a second.
The commits ran alternately, twice each. The changes were not measured one by one.

| | e4900cab | With these changes |
| --- | --- | --- |
| First rack: orders for 146,288 copies | 205,609 and 239,374 | 146,288, twice |
| First rack, s | 25.8 and 29.1 | 15.8 and 18.1 |
| Second rack, s | 12.4 and 18.4 | 11.0 and 10.1 |
| Client p99 before it, ms | 17 and 19 | 16 and 24 |
| Client p99 during it, ms | 192 and 271 | 79 and 69 |
| Client median during it, ms | 2.7 and 5.1 | 4.0 and 4.5 |

With both commits about one open in 1,000 found a block without a location, also before the repair. The dataset has blocks whose only replica was in a lost rack, which is the likely cause.

| Processor time for each copy once warm, µs; other runs | e4900cab | With these changes |
| --- | --- | --- |
| The apply thread | 28 | 11–18 |
| The thread that sends orders | 13 | 4–7 |
| The storage nodes | 159 | 58–93 |

What remains on the apply thread is mostly cache misses. A copy touches its block's row and replicas when it starts, at its result and at its report, and once more for the digest that drops the lost node.
