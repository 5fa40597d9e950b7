# Failures that only the clients can fix

These are from the project's own records, and stay open. We read the source of colinmarc/hdfs 2.3.0 and 2.4.0 and of hdfs-native 0.12.4.
Each test is expected to fail.

| Failure | Why no server or node can prevent it | Test |
| --- | --- | --- |
| A fenced Go 2.3 stream without a block takes its successor's lease (0631). | `startNewBlock` and `Close` send only the path and the client's name, on a shared connection. So the fenced stream's call and its successor's are the same bytes, and `doesNotGetTheBlockOfItsSuccessorWithoutAStreamId` needs the opposite answer to the same history. Refusing both would fail every program that removes and recreates a file after an error. 2.4.0 sends the file id. | `FencedStreamTest.isRefusedWithNeitherABlockNorAFileId` |
| A Go write fails with a member (K25). | `ackPackets` ends the stream at any error, sent packets are not kept, and `connectNext` dials only the first member. Nothing can help once that member is dead. For a later one, the first member would have to recover the pipeline under a stamp that the client never learns; that was not built. | `InterruptedTransferIT.goWriteSurvivesKilledMember` |
| A Rust read fails or waits with its node (K24). | `start_packet_listener` repeats a broken connection's error until every location is used up, and has no timeout. Only the dead node has a connection on which to tell it otherwise. | `rustReadSurvivesKilledNode`, `rustReadLeavesSilentNode` |
| A Rust write fails if a second member is down in its recovery (K31). | `recover` returns the error of `setup_pipeline`, and does not try again. Having the server drop further members in `getAdditionalDatanode` would narrow the window but not close it; that was not built. | `rustWriteSurvivesTwoKilledMembers` |
| A partitioned first member reports its healthy peer (K29). | With one failed link, its own partition and its peer's look the same to it. | `PipelineFailureTest.partitionedMemberNamesItselfAtItsFirstFailedLink` |
