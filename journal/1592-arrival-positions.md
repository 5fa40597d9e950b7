# A router states how old an attempt can be

**Problem.** A first attempt does not look repeated, so the server did not ask the filter of evicted clients about it ([0931](0931-evicted-marks.md)). With a cache of 100
entries, a `delete` that waited in a paused router while 400 other clients made changes removed a newer file on a4c0e4ef.

**Rule.** The *position* of the retry cache is the number of outcomes that were ever added. The active server sends a committed lower bound with each heartbeat of a link. A router
gives each change a position from before it arrived. If the cache has advanced by half its capacity since, the attempt is checked like a repeat. If the client has any evicted outcome, it also gets
a retryable error, because a hedged copy's binding ([1590](1590-a-request-is-bound-to-one-router.md)) may be gone.

**Choices.**

| Question | Answer |
| --- | --- |
| Transaction ids, as first proposed? | They would need 8 more bytes for each outcome. The ring already counts its additions. |
| Refuse every old attempt? | That fails Go and Rust calls, which have no duplicate at another router, and new clients, of which nothing was evicted. |
| Put the position into `ServiceState`? | A router of version 3 repeats all held calls whenever that message changes. It skips an unknown frame. |
| When was a socket last empty? | Asking costs a system call for each idle socket. A position is instead used only 24 checks of the thread after it was heard, which are at least 24 polls. A socket that is not read keeps its old position. |
| A router that has just started? | It has no position for 0.6 s, and sends a Java change as a repeat. Position 0 would fail clients that retry nothing. |

**Tests.** `RetriedCallsTest.refusesAnAttemptThatWaitedAtItsRouterUntilItsDuplicateWasEvicted` and `ArrivalPositionsTest`. The simulator sends delayed copies with a cache of four entries, and has a planted bug. Its other clients
would lose their marks to a flood of new ids, so only the unit test and the run above, which now keeps its file, evict a mark.

**Cost.** 21 bytes in each heartbeat of a link, and up to 5 in each Java change. A cache that holds less than about 1.5 s of changes makes every first attempt look old, and costs Java clients a retry.

**Not covered.** A request that the network, or a listener's backlog alone, delays for as long. A hedged copy in a router that is paused in its first 0.6 s is protected only as long as its binding.
