# A handover that loses its election

## Problem

`RollingRestartIT` failed once in two runs of `bin/test` on 2 cores: `admin failover` timed out waiting for the successor. The run's
logs were not kept. Stopping the successor for 1.2 s at the handover gave the same error in 6 of 6 attempts. The journal nodes
prefer a successor only while it has been silent for less than half an election timeout, so the server that had resigned won again
after 250 ms, and the command waited for an election that nobody would start.

## Options

| Option | Verdict |
| --- | --- |
| The journal nodes wait longer for the successor | Lengthens the outage whenever the successor has died |
| The command asks again (chosen) | No change to a server. It first checks that the successor still answers, and makes three attempts at most. |

With the fix, the same experiment succeeds in 6 of 6 runs, each at its second attempt.

## A successor that wins by itself

A black-box run then found the opposite case: the successor won an election between the command's check and its request, refused to
hand over to itself, and the command exited with 1. The active server now answers such a request with success, and does nothing
(`HandoverTest`). Checking in the command would have left the same race.
