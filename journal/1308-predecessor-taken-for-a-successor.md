# A returning server made an admitted journal node unverified

**Found by:** An independent tester (a model), with `returning-server-unverifies-journal`. A regression of 1300.

**Cause:** A node knew its predecessors only from the watermarks before its verification. One that only an absent server had reached was later taken for a copy. With
another node and the other server down, nobody was elected.

**Fix:** A node stores the ids of its latest 64 processes, each before any server hears of it. A copy's id never enters the original's state.

**Test:** In `DuplicateIdentityTest`, `returningServerThatNamesAnEarlierProcessIsElectedByTwoNodes` and `serverThatMissedManyRollingRestartsIsElectedByTwoNodes` failed without the fix.

**Rerun:** Both variants of the script pass.

**Cost:** One stored field, which earlier releases ignore. The wait remains if neither the node's state nor a running server knows the predecessor: after the node's disk was
replaced, after 64 of its restarts, or for a process of an earlier release. The node cannot tell that from a copy.
