# A new replica is served before its volume's verdict

**Problem.** A restarted node gets new replicas as soon as one volume has reported, and refused to serve them until their volume's verdict. [2622](2622-lost-nodes-return-in-turn.md) suspected that.
An independent tester (a model) confirmed it in the simulator, by stalling the server's scan. A node retries such a read for 2 s. If the verdict takes longer and all
holders have just started, Go and Rust have no replica left to try. It was not reproduced with real processes, whose small clusters get their verdicts at once.

**Decision.** A replica that the process has finalized was already exempt from the verdict, so waiting could not change the answer. It is now served at once. Duplicates are still removed only after the verdict.

**Not covered.** An open replica, and a repair copy, still wait for the verdict.
