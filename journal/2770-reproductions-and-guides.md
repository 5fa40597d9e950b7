# The reproduction scripts and the guides, once more

An independent tester (a model) ran the 104 scripts, and 16 of earlier testers, against a release of 7bfd3ada, with a load average of 100 to 220 on 32 cores.
The adaptations of [1820](1820-reproductions.md) and [2550](2550-reproductions-after-the-rewrites.md) still apply. All passed, most in their only run. Ten ran again at d03672e0, and passed.

- The script for a `mkdirs` below 500 watched directories with ACLs failed in 1 of 3 runs, on its time limit: 432 ms against 91 ms without a watch, where it allows 200 ms more. No call failed. It was not run on an idle machine.
- `clients/router-sigterm-loses-rust-calls` is a race, so its one pass does not close that known issue.

The README's cluster commands, the sequencing run, most examples of the snapshot, feed and S3 guides, and both demos from a fresh clone worked. The feed's example loop had no first position,
and skipped an event whose processing failed. The example of a diff lacked a line. Both are corrected.

Snapshot diffs equalled a model's for all 153 pairs of 17 snapshots and the live state, with 1,500 files and random changes, before and after a cold restart. The comparison found a planted error.
