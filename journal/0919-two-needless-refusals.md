# Two needless refusals stay open

**Found by:** An independent tester (a model). Both scripts were rerun, and still fail.

**`one-refusal-fences-later-calls`**, a regression of 0942: after one `mkdirs` was refused in safe mode, 63 equal calls through the other
router got a retryable error. A refused call pairs with any number of copies. Limiting it to one for each router was rejected on reading
the code, not tried: a copy takes the nearest free call, so in a long series of retries the last copy may find none within 64 ids, and run.
0942 stays, because its bug deleted a file. `RetriedCallsTest.fencesAtMostOneCallForEachRefusedCall` is expected to fail.

**`rust-read-fails-after-earlier-truncate`**, a cost of 0940: a read fails once if a truncate and an append came between a status and the open.
The server sees two statuses and a request for locations. deltalake sends the same and reads with the first length, so granting it would
return a wrong prefix. `ReaderTrackerTest.grantsRustAFileThatWasTruncatedBeforeItsOpen` is expected to fail.
