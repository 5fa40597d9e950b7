# Why the simulator missed the losses of 0630 to 0646

| Gap | Change |
| --- | --- |
| Every stream had its own client name. | `REOPEN` recovers a running stream's lease and appends under its name. Every writer's record must come from the latest stream. |
| Every writer followed Hadoop's client. | Half of the appends follow Go or Rust: no new stamp, a late setup, a skipped block, an unchecked stamp and a buffered length. |
| Transient read errors spared open blocks. | A pipeline outage can combine them with a lost disk. |
| Old storage disks were so rare that 300 seeds could have none. | One draw copies every disk, and some outages aim at an append. |

Eight new planted bugs restore the old logic. `plant-bugs` caught each within 170 seeds. The older ones still apply, but were not run again.
The new seeds also found 0648, and the first version of 0644's fix.

The simulator still restores no backup, and does not race `fsync` with a block boundary. `RecoveryEvidenceTest` covers both.
