# An ambiguous digest waited for every node, or named the wrong ones

**Found by** a developer (a model), in the decoder's trials of [3000](3000-holder-digests.md).

**How it showed.** With three missing holders among 135 unreported or lost nodes, 0.7% of the blocks waited for every unreported node. If the digest lacked the only reported holder, 1 in 10,000 was decoded to a wrong set, which can cost a copy.

**Cause.** The decoder gave up when two sets matched. It also stopped at the first plausible match, before it had tried the sets without a reported node.

**Fix.** It returns the union of all matches, so a block waits only for nodes that may hold it. A new digest is computed from that union if at most two of its nodes are unreported.
If a reported replica is on a volume that the digests have not counted yet, a match with two missing nodes never ends the search. The first version searched on after any match, which by the number of sets would have made 2% of a returning rack's blocks ambiguous.

Simulator seed 4051692 then showed a block that lost its digest because four lost holders reported at once. The decoder tried sets without at most three reported nodes. Now only its bounds on work and on false matches limit that.

**Limit.** Thirty bits cannot tell the matching sets apart, so such a block can still wait for up to three nodes of each other set. A replica from an old disk is on a counted volume, and can still be decoded wrongly.

**Tests.** `HolderDecoderTest.returnsEveryHolderOfAnAmbiguousDigest` and `HolderDigestTest.repairsABlockWhoseDigestIsAmbiguousBesideAnUnreportedNode`.
