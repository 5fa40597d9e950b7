# Bug: a reload skipped decommissioned and lost nodes

Found by an independent tester (a model).

**Symptom.** `admin reload` succeeded without a word about a running, decommissioned node. Back in service, it still trusted a removed network.

**Cause.** The command shared the node list of `secret rotate`, which needs no answer from such nodes because they poll the secret file.

**Fix.** A reload asks every node of the roster, and prints each result. The silence of a lost or decommissioned node does not fail the command, because it may be switched off.
Our first fix also excused such a node's refusal, which a second independent tester (a model) found.

**Cost.** One connection timeout if such a node's machine is off.

**Test.** `ReloadIT.reachesADecommissionedNode`.
