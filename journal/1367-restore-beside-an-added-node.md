# A restore copied the replicas of a node that was added since the backup

**Found by** an independent tester (a model).

**Cause.** The restored roster lacks such a node, so nothing waited for it while it was still booting. The restore commands skipped it too.

**Fix.** `override-rollback` refuses while the rack file lists a node that has not registered. A node registers also in that safe mode, and is then awaited.
The servers do not read the rack file, so there is no check on a machine without one. A node that was lost at the backup is still not awaited; the runbook says so.

**Test.** `RestoreOnRestartedNodesIT.refusesTheOverrideWhileANodeOfTheRackFileIsUnregistered` failed without the fix. In the tester's script the override is now refused.
We then started the node and repeated it, and nothing was copied.

**Cost.** A node that is gone, or was never started, must first be removed from the rack file.
