# Go never reached a third address

**Found by.** An independent tester (a model), `go-never-tries-third-server`.

**Symptom.** With three servers and 0.1.0 active on the third, a Go read hung.

**Cause.** Go takes its first address that has not failed for 5 s, and each router held it for 5.5 s.

**Fix.** Routers between the first and the last refuse Go at once if a standby knows of an active server, or after 30 s of a
partition.

**Test.** `CallForwarderTest.letsGoClientReachItsThirdAddress` fails with the fix disabled.

**Rerun.** Passed; the read took 6 s.

**Cost.** In those two cases the call fails if the last address is down. Clients must list the addresses in the cluster's order.
