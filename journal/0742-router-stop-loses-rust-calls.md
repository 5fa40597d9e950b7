# A router's stop lost Rust calls

**Found by.** An independent tester (a model), `clients/router-sigterm-loses-rust-calls`.

**Symptom.** deltalake calls ended in `PanicException`.

**Cause.** In hdfs-native 0.12.4, `RpcListener::start` ends without completing the calls in its map, so a call that crosses the
close is lost.

**Fix.** Its call ids are consecutive and it ignores unknown ones. So the router refuses the next 32 in advance, in one TCP
segment with the end of the stream. That alone still lost 4 calls in 2 restarts: a refused thread made its next call before the
client had read the end. The router now closes while the client is idle, if that happens within 0.7 s, and repeats the likeliest
refusals. Against a mock router with 10 ms of delay, a plain close lost 871 calls in 2,655 closes, and a similar sequence of
refusals 3 in 3,184.

**Test.** `RouterTest.refusesRustCallThatCrossesTheEndOfItsConnection` and
`CallForwarderTest.closesRustConnectionWhileItIsIdleAndRefusesItsNextCallInAdvance` fail with the fix disabled.
`RouterTest.answersRustCallThatStartsAfterTheLastResponse` is expected to fail.

**Rerun.** Passed 2 of 3 times: one call was lost in 30 restarts with 20 clients, on an overloaded machine.

**Cost.** A stop can take 0.5 s longer. A Java client whose ids look the same would read a response to an unknown call as its
connection ends.

**Still open.** `ProxyConnection::call` accepts a call until the listener's task has finished. One that starts after that task has
read the last response can get no answer from any server. hdfs-native 0.13.5 fails it instead.
