# Receiving small copies

## Problem

A black-box run missed the repair deadline by 2.6 s. One 2-core storage machine under client load received 7,460 copies of about
10 KB, at about 570 a second. We looked for a small change that makes the receiver 30% faster, and found none.

## Method

A temporary driver ran a local cluster of 5d10e4e's servers on one 8-vCPU virtual machine. It sent about 7,800 copies of 10,000
bytes to one newly started, empty storage node, which had two of the cores. The volumes were on ext4 on a loop device, as in the
black-box run, and the node logged its replica changes. There were no clients, and the 570 a second were not reproduced.

## Profile

The receiver is short of processor time. A copy takes 0.75 to 0.85 ms of it, more than half in the kernel. The shares are from one
run each under async-profiler, which lowered the rate by a quarter to a third.

| Processor time | Share |
| --- | --- |
| Writer threads | 56%: the file's sync 12, the rename 8, the create 7, the directory's sync 7, the data's write 4 |
| Control loop: orders, pieces and results | 16% |
| Garbage collection | 11%; about 160 young and 10 full collections pause the node for 0.9 s |
| The compiler, and the rest of the start | 15% |

The 64 writer threads are idle for 44% of their time, wait for the `Inventory` monitor for 28%, and sync for 19%. No sync runs under
that monitor, so we take the wait for a symptom of 64 threads on two cores, but did not test that. The blocks' locks do not show.

## Trials

Three alternating runs each.

| Change | Copies a second | Peak resident, MB |
| --- | --- | --- |
| None | 1,659, 1,977, 1,989 | 100–105 |
| A young generation of 8 MB, not 2.5 | 1,970, 2,003, 2,021 | 104–106 |
| 8 writer threads, not 64 | 919, 1,100, 1,126 | 90–91 |
| None, with a busy loop on each of the two cores | 1,377, 1,235, 1,584 | 100–104 |
| The same with the copy threads at nice 0 | 1,169, 1,323, 1,393 | 99–102 |

So nothing changed. The 64 threads, which gained nothing in [0120](0120-small-block-repair.md), nearly double the rate on this disk. They
cost about 12 MB during the burst, which takes the node above its 90 MB.

A first series is left out. It deleted the receiver's old replicas before each run, and the kernel's time for a copy rose from 0.5 to
1.3 ms over the series. In it, one run with the optimizing compiler took more than twice the user time, and 121 MB.

## A false alarm in the black-box checker

`BlackBoxIT` failed once on 2 cores, with three needless copies. Two killed storage nodes were launched again after 0.7 s, but logged
their inventories only 8.6 s later, on a saturated machine. The absence timeout of 8 s had passed, so the server rightly declared them
lost. The checker assumed a report within 5 s of the launch.

It now also allows 2 s after the restarted node's own inventory line. A node that logs it within 3 s of its launch is judged as
before. The recorded history has three violations with the old checker, and none with the new one.
