# Open: the black-box test on two cores, and repair beside a small rack

## Two cores (K21, K23)

From the project's own records. We ran `BlackBoxIT`'s round five times under `taskset`.

| Run | Change | Late repairs | Reads that ended after a change | Median from election or safe mode to the first write |
| --- | --- | --- | --- | --- |
| 1 | None | 0 | 0 | 1.1 s |
| 2 | None | 0 | 2 | 1.2 s |
| 3, 4 | Compiler threads at nice 0 instead of -4, and copy threads at normal priority | 0 | 1, 0 | 2.0 s, 2.2 s |
| 5 | The apply thread at nice -10 | 0 | 0 | 1.5 s |

Both failing runs had a failover with no fault of the active server: its journal thread was silent for 250 ms. The successor, 40 to 50 s old,
then needed 3 to 5 s for the calls that the routers repeated. The read and the change were both in that backlog, and another read of their
connection finished seconds earlier. So no held change blocked a read, but the checker cannot tell a held change from a slow one.

Copies ran at about 50 to 100 a second while a node was starting, and at 200 to 300 afterwards. Neither change of priority had a
measurable effect, so we kept neither. We changed no check. Both items depend on the processors' speed, and have no deterministic test.

## A small fourth rack

An independent tester (a model) found that repair misses the stated time, because the formula counts every node, while the rack rule leaves only
those outside the holders' racks. Meeting it needs copies to a worse rack and a later move; stating a longer time weakens P5. We attempted neither.
`RepairProgressTest.meetsTheDeadlineOfTheStatusWithASmallFourthRack` is expected to fail.
