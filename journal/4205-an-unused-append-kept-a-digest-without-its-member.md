# An unused append kept a digest without one of its members

**Found by** the simulator, with `--members`, in seed 1356 of an earlier commit. Member changes had no part in it.

**How it showed.** A lost node had returned, and its volumes were journaled as present, but the holder digest of one of its blocks did not name it. A server that restarted before the next scan would not have waited for that replica, and could have copied the block.

**Cause.** A Go append opened the block after the node's report, and before the scan that updates the digests. The node was already eligible, and became a member. The scan makes the digest of an open block unknown only for a returning replica
outside the pipeline, because a write gives the block the digest of its members. An append that writes nothing keeps the old digest.

**Fix.** The scan treats members like other nodes.

**Cost.** A block that is open for an append while a member's volume returns has no digest until it is closed and assessed again. Its repair waits for any unreported node meanwhile.

**Test.** `AppendToReturningNodeTest`, which failed with a delay of 20 ms.
