# A restore listed a large trash 17 times

**Found by** an independent tester (a model). With 3 million entries on one node, a restore stayed in safe mode for 10 minutes.

**Cause.** [3310](3310-a-large-trash-exhausted-the-heap.md) made each pass keep a sixteenth of the entries, however much heap was free. Stack samples showed the node parsing file names.

**Fix.** After the first pass, a batch may take an eighth of the free heap. By arithmetic that is 5 passes for 3 million entries in the default heap, and still at most 17.
The tester's script took 453 s before and 180 s after, in one run each on four busy cores, with loop mounts and hard links.

**Cost.** Up to 128 MB of the default heap during a restore. From about 13 million entries on a node, nothing is gained; a larger heap then helps.

**Test.** `TrashListingTest`.
