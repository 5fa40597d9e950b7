# The block of an idle stream waited for its last replica

**Found by** an independent tester (a model); [0852](0852-idle-stream-without-a-pipeline.md) and [0966](0966-open-replicas-of-a-failed-stream.md) left it open.

**Symptom.** An idle or failed Rust stream, or any stream without a pipeline, kept its block at two of three replicas without end.

**Cause.** Repair skips open blocks, and these streams replace no member. Only a lease recovery closed the block, and that fails a healthy stream, so it waited for the second loss.

| Option | Why it was or was not chosen |
| --- | --- |
| Copy the open block to a node outside the pipeline | Not built. Such a replica cannot show that no later byte was acknowledged, so the loss of the members would still need an operator. Digests and both checkers assume that only closed blocks are copied. |
| Recover every such lease after the first loss | It fails a Java logger that has opened its file and not yet written. Chosen for the other clients, which can write without asking the server. |
| Close the block, and keep the lease | Chosen for Java. That client is done with a full block, and asks for a stamp before it appends. |

**Fix.** Every open block that has lacked a member for 2 minutes is closed, or for 20 s with a Go writer. If the writer is Java, no stamp is outstanding, and the remaining replicas are finalized at the append's start
or at the block size, one record closes just the block. Ordinary repair follows. The stream's next `updateBlockForPipeline` or `getAdditionalDatanode` reopens it on its present holders.
A new stamp starts the time again, so a stream that wakes up just before the end keeps its lease.

**Cost.** A Rust stream that writes nothing for 2 minutes after a member is lost now loses its lease, and its next write fails. Its saved bytes stay. Java's case needs feature version 5.

**Three bugs in this fix,** found by another independent tester (a model). A healthy Java stream lost its lease after `hsync` with `END_BLOCK`, whose short block fitted neither case; such a block now stays open.
And a block whose replication a snapshot kept higher was closed, but not reopened. Nor was one whose reserved quota another file had taken meanwhile; it now is, so that directory can exceed its quota by this block.
`IdleJavaStreamTest` has all three.

**A fourth is open.** The closed block no longer holds the decommission of its other members, and the stream knows no others, so it fails once they are stopped (`keepsAMemberOfAnIdleAppendInService`).
The fix stays, because that takes a loss and two decommissions and ends in an error, while the old bug took one loss.

**Not fixed.** An open block whose pipeline was short from its start, whose replication is raised, or that `END_BLOCK` has ended, is still repaired only after its close.

**Rerun.** Hadoop's client kept 18 idle streams on four storage node processes, one of which was lost. The cluster was healthy after 122 s, and every stream then wrote, closed and read back its bytes.

**Tests.** `RecoveryEvidenceTest.repairsTheBlockOfAnUnusedAppendAfterOneLoss` was expected to fail. `IdleJavaStreamTest` covers Java. The test of an idle Rust stream asserted that the lease outlasts the first loss by 140 s,
and now asserts 110 s and the repair. The random simulation rarely idles for 2 minutes, so it hardly covers this.
