# A copy of a storage node hid the original's replicas

**Reverted:** See 0917.

**Found by:** The project's own records (K8).

**Cause:** A copy that starts while the original is silent cannot be told from a move. The returning original was then refused for
good.

**Fix:** A node stores the address at which it was last admitted. If such a process finds its name taken by a running one, the
active server assigns it the name `NAME@HOST:PORT`, and it registers as a separate node. Preferring the original was rejected:
that hides the replicas which the copy has received meanwhile. A copy that was never admitted is still refused.

**Test:** `NodeIdentityTest.servesReplicasOfOriginalThatWasSilentWhenItsCopyStarted` and
`displacedOriginalStaysASeparateNodeAcrossRestarts`.

**Rerun:** There is no script. On real processes, one file on the original alone and one on the copy alone were both readable.

**Cost:** Needs feature version 3. The node keeps the assigned name while the copy runs (0914).
