# A displaced storage node never regained its name

**Reverted:** See 0917.

**Found by:** An independent tester (a model), with `displaced-node-loses-open-files`. 0906 caused it.

**Cause:** The separate name was permanent, and open blocks name the former node as their member.

**Fix:** A restarted original regains its name once the copy is silent. While both run, recovery still asks only the copy: the
tester saw a file of replication 1 close at the copy's older length. Adding the separate node to the members of open blocks was
not attempted.

**Test:** `NodeIdentityTest.displacedOriginalRegainsItsNameAfterTheCopyHasStopped`. `recoversOpenBlockOfDisplacedOriginal` is
expected to fail.

**Rerun:** The script's default case passes.

**Cost:** The separate name then stays in the roster as an absent node.
