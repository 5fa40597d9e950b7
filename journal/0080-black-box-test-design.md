# A black-box test that judges orders by the disks

## Problem

The simulator drives the production state machines, but not Hadoop's client, real sockets, real file systems or the process
wiring. Its checks were also written with knowledge of the implementation. The promises needed a second judge that sees only
what a client and an operator can see.

## The promises

From the requirements and the manual, before any server ran:

| Promise | Source | Evidence |
| --- | --- | --- |
| An acknowledged change survives every fault | P1 | Linearizability, with a final listing of every directory |
| `hsync` and `close` survive power loss; `hflush` survives process crashes | P1, I5 | Lease recovery lengths; a final read of every file |
| No reply shows uncommitted state or comes from a deposed server | I1 | Clients that are pinned to one server and never retry |
| A retried call takes effect once | I4 | Every change writes a random permission that later reads must explain |
| Safe mode refuses changes, and they leave no trace | P2 | Refused calls are left out of the search |
| A read that follows a change sees it | P4 | Checksums of each read against the writer's versions |
| Recovery fences the writer and ends | F19, F20 | An `hsync` on the old stream after each recovery |
| No needless copy or delete; no replica destroyed without an order | P3, I8 to I10 | Storage node logs |
| Repair within the stated time | P5 | Storage node logs |

## Options

**Linearizability.** One search over the whole namespace is exponential. The workload therefore uses many small directories
of three subdirectories and six file names, drawn with a Zipf distribution, and each is searched alone. A directory is retired
after 400 calls or 3 unknown outcomes. A history of 1.6 million calls is checked in well under a minute. Porcupine or Knossos
would have added Go or Clojure to the build for a search of 60 lines.

**File contents.** Recording the bytes is too large, and self-describing words break at unaligned appends. Writes are slices of
a fixed random pool, so a write is two integers and a read is one CRC32C for each block.

**Copies and deletes.** The metadata server's counters would only show that it agrees with itself. Storage nodes log each
order and replica change instead. The checker rebuilds what was on which disk, and takes each block's lifetime and target from
the clients' history.

**`StandbyException` is not a refusal.** A server can be deposed after it has sent the change to the journal. Only
`RetriableException` and a failed connect prove that nothing happened.

## Can it fail?

- 29 scripted histories cover the checkers; most contain one planted violation.
- Against Apache HDFS 3.5.0, 30 s with one DataNode killed gave 277 wrong reads of 7,410, and no other finding. In the five
  that the report printed, a file of 83,173 bytes was being truncated to 1,316 and reads returned 65,536, a length that it never had.
- With the commit gate removed, so that replies leave before the journal has them, the local run did not finish within
  its 330 s. That is a failure, but not a verdict of the checker.
- With the gate removed for reads only, one local round **passed**. A second round reported 65 violations, at the loss of
  the journal majority: readers saw a create that was later rolled back. So one round is not a reliable detector.
- That miss exposed a gap. A pinned client's call began before the 2.5 s pause of the active and had a 5 s timeout, so even a
  stale answer to it was linearizable. Four more pinned clients for each server now time out within the pause. They were present in the
  second round, but no violation was at the pause, so their gain is unmeasured.
- It found real bugs; see [0082](0082-black-box-runs-on-separate-machines.md).
