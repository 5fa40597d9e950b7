# Copies from an absent volume starved their node's other repairs

**Found by** an independent tester (a model).

**Symptom.** A node restarted with one volume unmounted. About 130 copies from that volume failed, and 12 blocks on its other volume were not repaired in twice the stated time.

**Cause.** Any responsive node with a counted replica was a source. Those blocks had the highest priority, and each failure kept one of the node's four slots for a second.

**Fix.** Only a replica on a present volume is a source. Copies can still fail for the 10 s until the absence is journaled.

**Test.** `UnrelatedNodeTest.copiesFromNoAbsentVolume`.
