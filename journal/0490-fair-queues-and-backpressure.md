# Fair queues and backpressure

At 1304c9b the only bound on a client was 64 calls a connection, whatever they cost. A burst of 3,200 opens of a 10,000-block file
blocked another client for 268 s, because the server kept encoding 2.6 MB replies for callers that had timed out. Twenty clients that
read nothing exhausted direct memory.

## Options

| Option | Verdict |
| --- | --- |
| Refuse calls above a rate | Not built: Go and Rust fail on a refusal, and Java's retries add load |
| Estimate a reply's size from its result, and encode it when the socket is writable | Not built: it needs an estimate for each result type, and keeps large object graphs alive across collections |
| Round robin between users | Not built: one 5 ms call for each turn still takes nearly all of a thread |
| Fair queueing by measured time, and encoding a reply as soon as it is computed | Chosen. The size is exact, and it counts before the connection's next call starts. |

A user may hold as much buffer memory as is still free, which needs no count of users. Requests and responses have separate budgets,
because held requests would otherwise block their own answers.

## Results

An ordinary Java client of another user makes 45 calls a second beside each overload. The table gives its worst p99 in a 5 s interval.
Each figure is one run, on a local cluster with three storage nodes, on 32 cores that other work shared (load average 20–50).

| Overload | Fair queues alone (8cf48df) | With the journal limit and routers (51fa768) | With cheaper opens and attribute records (cb5a11b) |
| --- | --- | --- | --- |
| 3,200 opens of 10,000 blocks at once | 73 ms; all done in 4.2 s | Not comparable | 36 ms; 1.3 s |
| 20 clients read no replies | 9 ms | Not comparable | 20 ms |
| 5,000 `setXAttr` calls by 100 users on 500 KB of attributes | 602 ms | 114 ms | 9 ms |
| The same by one user, with 16 KB values | | 24 ms | 10 ms |
| Both servers restart during 1,200 opens a second of 1,000 blocks | | | The longest call took 1.8 s; no backlog 5 s later |

The first version was fair about the apply thread but not about the journal: a light user's record waited behind up to 32 MiB of
others'. The dispatcher now stops at 512 KiB of uncommitted records, so the backlog stays in the fair queue. The open rows of the middle
column are missing because that run asked for ten blocks only, after the location replies had changed.

The burst was also tried with Hadoop's own client, 800 opens in a 2 GB heap. That client ran out of memory, so the table uses light clients.
Users are whatever clients state, so one program that states many names gets many shares.
