# A digest lacked a node that returned during an empty append

**Found by** the simulator, at seed 37 with snapshots, after [4001](4001-saturated-nodes-repeated-copies.md) had changed its timing. A developer (a model) traced it.

**Symptom.** A closed block had a current replica on a node that its holder digest did not name. A restart without that node would have copied the block needlessly.

**Cause.** Before a lost volume's return is journaled, a pass adds its node to the digests of its blocks. That pass skipped open blocks. An append that writes nothing keeps the block's version, and with it the old digest.

**Fix.** The pass marks the digest of an appended block as unknown if a returning volume has the block's stamp outside its pipeline. A write replaces that mark with the members, and after an empty append the usual rules compute it again.

**Cost.** Until then, that block's repair waits for every unreported node.

**Test.** `HolderDigestTest.awaitsANodeThatReturnedDuringAnEmptyAppend` failed without the fix.
