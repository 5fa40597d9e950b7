# Checking the journal's checkers

## Simulation

The first fault schedule drew uniformly from 24 kinds, and passed 20,000 seeds. Planted bugs showed how little that meant:
faults were removed before timeouts expired, and rarely hit an election. The second schedule adds random two-sided partitions,
aims a quarter of the faults at elections, and gives each seed its own few fault kinds and pace.

| Planted bug | Failing seeds, first schedule, of 1,000 | Second schedule, of 600 |
| --- | --- | --- |
| Skip the log sync | 883 | 459 |
| Do not save a promise | 708 | 274 |
| Commit on a minority | 19 | 295 |
| Release a read without a round | 10 | 9 |
| Adopt the longest log | 0 | 6 |
| An empty disk votes | 0 | 3 |
| Accept an old epoch | 0 | 2 |
| Skip the directory sync | | 229 |
| Admit a node at once | | 21 |
| Count a node whose log ends in another epoch | | 1 |
| Treat a torn hole as damage | | 0 |
| Skip the confirmation round | | 0 |
| Trust a restarted node | | 0 |

The last three escape random search. `SegmentScannerTest` asserts the first, and the model catches the other two.

## Models

The first journal model ran out of 2.5 GB at 11 million states. Three restrictions brought it to 2 to 19 million: the first
writer is given, a run has one leadership round, and one record besides those that start epochs. All planted bugs are still
caught, and it found a real one ([0011](0011-empty-and-old-disks.md)). The deletion model held at the first attempt, in 12
million states.

## Fuzzing

Instrumenting every class took Jazzer 32 s a JVM, 22 s of it in generated protobuf code. Each target now names its packages.
The RPC and report targets run a simulated cluster behind the parser, because the costly failure is an argument that parses
and then halts the server. 200,000 inputs for each of the seven targets found nothing, and neither did a million client calls, report
streams or checkpoint parts.

Longer runs on edit records found five records that did not stop at a clear error. No server writes them, but a bug or a
later version could. Each is now refused, with a test, and a run of 8 million inputs then found no more.

| Record | Effect |
| --- | --- |
| A create whose parent is a free inode | The inode became its own parent: an endless loop |
| Unlinking an inode that is in no directory | Stack overflow |
| An override with a huge incarnation | Heap exhaustion |
| An unknown service state | Applied silently, and failed only at the next checkpoint |
| A concat of a file with itself | A cycle of blocks: an endless loop |
