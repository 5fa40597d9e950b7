# Routers queued requests in the server

**Found by** earlier work, which listed it as a known issue with a test and did not record its finder.

**Cause.** A link carries many clients, so the server cannot stop reading it. What a blocked session did not read stayed in a queue outside `rpc.buffer-memory`, up to each router's 256 MiB.

| Option | Verdict |
| --- | --- |
| The server refuses a request beyond a budget | The router would hold and repeat it. Pipelined changes would lose their order, and could fail after 30 s of plain overload. |
| The server divides a budget among the links | With a thousand local routers, a few held changes would block a client's reads. |
| A window of 32 KiB for each session, with credit from the server | Chosen (`RequestWindow`). A session now behaves like a socket, and a large request is sent in parts as the server reserves memory for it. |

The server states its window in `ServiceState`, which also reaches a relayed link. An older server states none and gets everything at once; an older router skips the credits. So no feature version is needed.

**Cost.** One frame for each 16 KiB of requests. A request of 2 MiB takes up to 64 round trips. Each connection can still have 32 KiB queued beside its 16 KiB of read-ahead, which `rpc.buffer-memory` does not count.

**Test.** `RouterTest.limitsRequestsQueuedOnALinkToTheBufferMemory`. It sampled for 60 s; it now samples at each of the 128 calls, and checks that all are answered.
