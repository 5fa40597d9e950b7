# Restarting the routers in turn failed Go calls

**Found by.** An independent tester (a model), `rolling-router-restart-fails-go-calls`.

**Symptom.** 34 of 40 calls failed with "no available namenodes".

**Cause.** The second router refused Go while it still skipped the first, to which it had failed to connect.

**Fix.** A stopping router that may have Go clients keeps serving for 5.5 s after it has seen the other listen.

**Test.** `RouterFaultIT.stoppingRouterServesGoClientUntilItsOtherAddressIsUsable` fails with the fix disabled.

**Rerun.** Passed 2 of 2 times.

**Cost.** Such a router stops in 12 s instead of 6.5 s.
