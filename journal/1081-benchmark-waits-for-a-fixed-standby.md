# The benchmarks waited for a server to be the standby after it had become active

**Found by.** The project's CI, at a load average of 150. `ScenariosIT` timed out while it started its cluster, before any fault or check:
"waiting for metadata-1 to be a ready standby".

**Cause.** `KeelfsDeployment.restoreStandby` read the roles once. If an election then exchanged them, it waited forever. The run's logs were deleted,
so we cannot prove that this happened. But a pause of `metadata-0` for 3.4 s at that point left the old code in the same wait, with both servers ready.

**Fix.** The wait accepts either assignment of the roles, with the same conditions. `startAll` then runs `admin failover` if the requested
server is not the active one. With the same pause, it returned with `metadata-0` active. We checked this once, and added no test.
`ScenariosIT` and `BenchmarksIT` now keep a failed run's directory.

**Not fixed.** `BenchmarksIT.failoversLoseNothingAndOrderNothing` failed once with "an election without a fault", on five cores that also ran `UpgradeIT`. During the
clients' first calls the active server logged "thread rpc is stuck" and handed over, as designed ([0451](0451-handing-over.md)). We did not see what the thread
waited for; test clusters skip the warm-up, so class loading is likely. The four faults that followed lost nothing. We changed neither the check nor the timeout.
