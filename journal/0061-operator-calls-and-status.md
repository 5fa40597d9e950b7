# Operator calls and status

**Problem.** During an outage an operator needs to know what a server waits for, for how long, and whether to intervene.
An action must be authenticated, recorded, and run at most once, even if the server is deposed meanwhile.

| Option | Verdict |
| --- | --- |
| HTTP with JSON | Needs a second authentication scheme, and would make the status port writable |
| Hadoop RPC | Trusts a stated user name, and the simulator cannot drive it |
| The internal transport, with a name and an opaque payload for each operation | Chosen: the cluster secret authenticates it, and a new operation touches no shared message |

The terminal, JSON, the status page and the metrics all render one `ServerStatus` message, so they cannot disagree. The
page is rendered on the server and has no script; with 900 nodes one request took 33 ms. Protobuf's JSON printer was not
usable, because it prints 64-bit counts as strings.

`dfsadmin` sends an action to every server in turn, while KeelFS's safe mode and checkpoints belong to the cluster. A
standby could refuse, which fails the tool, or claim success, which is false. It passes the action to the active instead.

## What went wrong

- **A call after demotion halted the server.** The dispatcher accepted calls until the epoch's fate was known, but the edit
  log closes at demotion. The simulator found it with a `safemode leave` during a planned failover. New calls are now
  refused from demotion, and only waiting replies outlive it.
- **The estimate said "about 2.0 s left" for a server that was stuck.** It extrapolated reports that had already ended,
  while a rack was down. Looking at the page with 900 nodes showed it. There is now no estimate unless an awaited node is
  sending heartbeats.
- **"0 under-replicated blocks" in safe mode was not a count**, since none is taken then. The line now says that repair is
  suspended.
- **`wait-healthy` succeeded right after a disk was replaced**, with half of the node's replicas gone. For repair, a volume
  whose stream broke is still accounted for, and the status had copied that notion. A node is now in service only while
  every volume streams. Following the runbook by hand found it.
- **Refusing `dfsadmin -safemode forceExit` failed a Hadoop contract test.** It now acts as a leave, and still cannot
  override a rollback.
