# A server without its watermark needs every node, a live writer or a waiver

**Problem:** A paused original and a second paused node elected a server with an empty disk, without what a copy had committed (1301). That entry shows that the
only way out is to refuse such an election.

**Rule:** Without every node, a candidate needs a complete watermark, which the adopted log reaches. It rebuilds one from every node, as the active server, or from nodes that
relay the active's echo of its process id. A node's report that it has a writer is no proof, because a paused node resumes with that belief. The waiver ends with the next active
server's first append, so an old one does not cover a later loss. The server keeps its rank and only refrains from elections, because the nodes relay no echo request of an unranked server.

**Model:** `model/copies.pml` is separate, because `journal.pml` is already at its memory limit. The first implementation passed every directed test. The model then found three
further losses, each of which was reproduced in the simulator and fixed:

| Counterexample | Fix |
| --- | --- |
| The writer echoes while it is cut off from the copy, so the nodes do not hear of the copy | At first, an echo named every process in the writer's watermark. The model showed that the next fix covers this case too, so that rule was deleted. |
| The lost watermark still verifies a copy that the rebuilt one has never met | The rebuilt one names an unknown process for each unreached node, which must then be verified again |
| A node keeps one server's watermark while its copy runs | An unknown process voids any collected watermark, not only a complete set |

**What it does not close.** Random process ids have no order, so a node cannot tell a dead predecessor from a live rival. The model loses a commit in these cases, which were not tried on the code:

- Each server has its own route to the address, and the two processes serve different servers at once. No lost disk is needed.
- The original takes a new id that one peer misses, and then the copy is admitted (`-DUNNOTICED_RENEWAL`). That peer does not list the original as replaced.

Announcing a watermark only after a peer knows the process did not close the first. Both need ordered admissions, which belong to online membership. The manual lists them as outside the
fault model. The model has no restarts of the other nodes, no waiver, one election and two moves of the address.

**Side effect:** The changed schedule made seed 131 of `RandomFaultTest` hit an older deadlock. An empty node had copied the first record from a lagging node that had no namespace id yet, and each
then kept the other from taking the third node's id. A node that does not vote no longer contests an id.
