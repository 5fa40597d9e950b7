# A server's new address still blocked finalization

**Found by:** An independent tester (a model), with `moved-server-blocks-finalize`. 1137 changed only the runbook.

**Cause:** The active server probes the addresses that it read at its start.

**Fix:** Each server states its supported version in the health that the journal nodes relay. If a probe gets no answer, the active server uses that, two election timeouts
later, when the entry of a stopped server has expired.

**Test:** `UpgradeTest.finalizesWithAStandbyAtAnAddressThatTheActiveServerDoesNotList` failed without the fix.

**Rerun:** The script passes.

**Cost:** A heartbeat field, which earlier releases ignore. With a server down, `admin upgrade` answers 500 ms later.
