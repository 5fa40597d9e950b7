# Why the black box missed planted delays

**Found by** an independent tester (a model), in [2580](2580-retest-of-the-last-fixes.md): `WaitingChecker` detected 5 of 30 reads that were delayed until the reply to a waiting change.

**Wrong guess.** The checker was suspected, because it had been [loosened](2521-waiting-checker-and-stalled-commits.md). Two exemptions were removed: of reads in a change's first 250 ms, and of
calls near a fault of a router. On the two histories below, that detected no further delay.

**Cause.** No fault of a round made a change wait for long while the server answered reads. Safe mode ends 200 ms after the last report, and the checker allows 1 s for delivery.

**Fix.** Each round restarts both servers while one storage node is down, with a grace period of 4 s.

| One round, seed 1 | Planted delays | Detected |
| --- | --- | --- |
| Before | 7, of 0.5 to 1.5 s | 1 |
| After | 9, of 0.9 to 3.5 s | 8; the other one is below 1 s |

The delays were planted in the recorded history, for one change at a time, as in 2580. On two saturated cores only 2 of 10 were detected, because few renewals pass meanwhile.
Without a planted delay, a renewal overtook a read by at most 36 ms, and by 97 ms on two cores.

**A mistake.** The step first waited for the end of safe mode. With `--replication 1` that never comes while a node is down, so it now waits for 7 s. Such a round holds no change for a second, and detected none of 7 delays.

**The limit of 1 s for a refusal** was checked in no local round, and neither were reads and orders in a manual safe mode, because a server was killed in it. `local --refusal-times` adds a safe mode
without another fault, and a period of stalled reports. Its first round checked 41 refusals, of which the slowest took 10 ms. CI does not use it, because it asserts a speed.

**Cost:** about 10 s in each round.

**Test:** `WaitingCheckerTest.detectsBlockedReadThatStartsWithItsChangeAfterAFaultOfTheRouter`.
