# A few slow copies share a node while others are idle

**Found by** an independent tester (a model). On eight nodes, five copies of 16.8 s each took 33 s in all eight trials. Six missed their stated time, which was usually 28.5 s.
It takes a block whose copy lasts over about 11 s: 128 MiB below 12 MB/s, or over 1 GiB at the default bandwidth.

**Cause.** A target is the less loaded of two random nodes, and a node accepts four copies at once, which share its bandwidth. In seven trials one target got two copies. In the eighth, presumably one source sent two.
The formula's 10 s cover such a collision only while a copy is short.

**Open.** No fix was attempted. A slow copy could go only to an idle source and target, or wait for them. That changes the placement and the windows of every repair with large blocks, and needs measurements at full size.

**Test.** `RepairSchedulerTest.repairsAFewSlowBlocksWithinTheStatedTime` is expected to fail. Six of its eight seeds miss the stated time.
