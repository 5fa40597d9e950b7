# Bug: 64 waiting calls blocked their client's reads and lease renewals

Found by an independent tester (a model).

**Symptom.** One JVM opened a file whose only node was dead, on 200 threads. Its read of a healthy file and its lease renewal then took 28 s. With 450 threads it would lose its leases.

**Cause.** Each open waits up to 10 s for the length, and counted towards the connection's limit of 64 calls. So do held closes and appends.

| Option | Verdict |
| --- | --- |
| Each handler that holds a call marks it | A list that the next handler forgets |
| A higher limit | It only moves the threshold, and lets a busy client queue more |
| Calls leave a full window that gets no answer for 200 ms | Chosen. A connection that makes progress keeps its limit, and the user's memory bounds the rest. |

**Cost.** While commits stall, a connection starts 320 more calls a second. A call behind 450 waiting ones is delayed by 1.4 s.

**Test.** `RpcServerTest.waitingCallsBlockNoLaterCallOfTheirConnection`. The test of the limit now sets a delay of an hour, because its held calls stand for running ones.
