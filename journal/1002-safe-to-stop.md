# Two more cases in which "safe to stop" was false

An independent tester (a model) found both in the code.

| Case | Fix | Test that failed before |
| --- | --- | --- |
| `maintenance wait` counted a member of an appended block whose replica was pending deletion. | Such a member counts as absent, as a holder of a closed block does. | `PendingDeletionTest.survivorInMaintenanceIsNotRedundantForAReopenedBlock` |
| `wait-healthy` accepted a standby that reached two of three journal nodes. Stopping the machine with the active server and one of those left no server with a majority. | Every standby must reach every journal node. `failover` stops nothing, and still needs only a majority. | `StopConditionsTest.standbyNeedsAJournalMajorityOfItsOwn`, which had asserted the old answer |

## Leads that we judged from the code to be no bugs

- A node with one hung volume at a failover counts as wholly absent for `maintenance wait`. That only makes the command wait.
- A second restart within one absence gets no new time for its scan or its mounts. That is the rule that a crash loop resets no timer.
