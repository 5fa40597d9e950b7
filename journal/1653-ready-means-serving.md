# Ready means serving

**Problem.** Readiness was the absence of a known fault. A storage or journal node that never got past a handshake knew of none, and
routers had no endpoint, so no metric changed while all of them hung.

**Rule.** A process is ready only on positive evidence that the active server uses it, or that it reaches that server. The price is that no process
is ready during an election, so alerts wait, and a start order must use `/health`.

| Where a router serves HTTP | Outcome |
| --- | --- |
| A seventh port of its metadata server | Existing clusters put the next node there, and a local router would need an option |
| Its client port, by the first byte | Chosen. A check passes through the listener, the connection limit and a thread that serves clients. |

| How a server knows its routers | Outcome |
| --- | --- |
| Open links | A paused router's links stay open |
| The Hadoop call of `wait-healthy` | It asks the router's own server, so it fails for a working router beside a dead server |
| `GET /ready` when the server is asked | Chosen. It costs nothing unless someone monitors. |

A router of the previous release, or one that does not trust the server's address, closes that connection. It counts as ready, because
otherwise an upgraded server would be unready until a router's upgrade.

**Test.** `OperatorCommandsIT` pauses the routers, and starts a storage node, a journal node and a router with another secret. The local router was checked by hand.
Not tested: a single hung router thread, and `/ready` beside routers of the previous release.
