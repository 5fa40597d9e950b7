# The simulator took a refused pipeline recovery for an uncommitted one

**Found by** a developer (a model), in seed 770751 at commit 4b21e6c1: "I1: UpdateBlockForPipeline ... was acknowledged before its record committed".

**Cause.** The check was wrong. A Java stream without its lease gets its own block back, without nodes or a token ([1107](1107-endless-recovery-of-a-fenced-stream.md)).
That reply issues no stamp and has no record, but the check required one for every reply.

**Fix.** Only a reply with the request's block, stamp and length, and without nodes, needs no record. Any other is checked as before. The product is unchanged.
