# Appends kept a block with a slow copy from being repaired

**Found by** the developer (a model) of [1164](1164-appends-prevent-repair.md), as its stated cost.

**Symptom.** While Go or Rust kept appending, a block stayed short if one copy took more than 20 s.

**Cause.** An append may wait for only 20 s, and then reopened the block, which cancelled the copy.

**Fix.** That append now starts a new block, as after a truncate. The old block stays closed, and its copy finishes.

**Cost.** The file has a short block in its middle, which changes its default checksum.

**Test.** `AppendDuringRepairTest.startsANewBlockAfterWaitingForACopyThatIsTooSlow`. It replaces the expected failure, and a test that asserted the short pipeline.
