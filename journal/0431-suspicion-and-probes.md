# Probes and suspicion

## Problem

One slow or half-reachable node of nine cut ingest by 85–95%, and a silent member stalled each of its pipelines for 10–25 s.

## Options

| Option | Verdict |
| --- | --- |
| A pipeline timeout of 500 ms | 1.5–2.3 s in earlier trials, but it also drops every member with a slow sync |
| Probe the next member when its answer is overdue | Chosen. It needs no disk, costs nothing while answers are prompt, and an old node's error counts as an answer. |
| End every disk call after 2 s | Rejected without a run: in an overloaded cluster each recovery would add a transfer. The node first asks its recent targets for their slowest call. |
| Readmit a slow disk after a back-off | Each readmission would cost the 3 s of detection. The node makes test writes instead. |
| Exclude suspects outright | With three racks that breaks the rack rule, and repair would copy. Only causes that fail writes override the rule. |

## Runs

Nine storage nodes, closed loops of Hadoop's client with the generated configuration, one run each, no failed operation. "Machines" are
2-core virtual machines with a tunnelled network; "local" is a busy shared machine. The load was a throwaway driver, except in the second row.

| Fault | Where | Before, during | Longest operation | Suspected after |
| --- | --- | --- | --- | --- |
| 20 IOPS, 16 writers of 128 KiB files | Machines | 359, 301–321 files/s | 1.8 s | 2.5 s; readmitted 1.3 s after its end |
| Stopped for 450 of each 500 ms | Local | 92% | 0.5 s | |
| 20 IOPS, 8 writers of 128 MiB blocks | Machines | 215, 194–220 MiB/s from 10 s on | 3.0 s | 5 s |
| 10 Mbit/s | Machines | 291, 216–284 files/s from 10 s on; 158 for 5 s at the readmission | 6.2 s | 7 s |
| A rack partitioned, and a failover 5 s later | Machines | 312, 146–263 files/s | 16.7 s | 1.4–2.1 s |
| A rack partitioned, 128 MiB blocks, send buffer of 212,992 | Machines | 196, 139–198 MiB/s | 17.9 s | 1.3–1.8 s |
| The data port drops packets | Local | 250–352, 445–521 files/s (still warming up) | 2.2 s | |
| One volume frozen, 12 flushing streams | Local | Unchanged | 2.4 s | 2 s |

The slow disk and the slow link ordered no copy. The first partition ordered 21, all to the rack's own nodes.

## What failed

- The first version saw only disk waits and failed probes. The process that ran 10% of the time answered every probe within 450 ms, and
  ingest stayed at 33%. The scheduling delay alone took that to 92%.
- We expected a narrow link to delay probes. At 10 Mbit/s it did not, and ingest stayed at 22%. Late acks from a last member with fast
  disks now count. Nothing tests that link while it is avoided, so it is tried again after 30 s.

## Not covered

- A read that hangs inside `sendfile` looks like a slow client, so only the client's timeout or the volume's ends it.
- Probes and disk sampling use real sockets and threads, so the simulator covers only the server's half, with scripted heartbeats, and
  with nodes that no client reaches. That it checked no throughput is why it missed the problem.
- HDFS was not run under these faults.
