# One identity for a file's contents

**Problem.** An independent tester (a model) showed four holes, in three separate rules:

| How it showed | Cause |
| --- | --- |
| A Java stream returned 100,000 old and 100,000 new bytes | A concat moved a cut first block to an inode without a truncate marker. |
| A snapshot's stream ended early after two renames of snapshots | Both states of the file had one marker. |
| One S3 ETag named two contents | It hashed only the last block, and a restore let two concats end with the same one. |
| rclone kept old bytes | Its digest in the user metadata outlived an append. |

The same reasoning found three more: a stream ended early, or continued with other bytes, after a declared loss and after a restore, and an empty append changed the ETag.

**Rule.** While a file has one marker, it only grows. So the marker and the length identify its contents, and everything else derives from them (`TruncateMarkers`).

| The marker advances with | Because |
| --- | --- |
| A truncate, and any other fall of the recorded length | The file has lost bytes. |
| A declared loss, and the seal of a block that was open at a backup | Readers may have seen bytes that were never recorded. |
| A concat that gives an empty file a first block whose file had a marker | A stream knows a file only by that block and the marker. |
| A concat of blocks from before a restore | The discarded history can have ended a file with the same block. |

| Consumer | Adds |
| --- | --- |
| A stream | The first block, and a history id that each restore changes |
| A stream in a snapshot | The file id and the length, because a name can pass to any state |
| The S3 ETag, the checksum and the user metadata | The file id, the length and the last block, which separates the appends of two histories |
| The HTTP tag | The length and the block list, which is all that this gateway sees |

| Option | Result |
| --- | --- |
| A version in every inode | Not built. The row has no free byte, and a side table would take 800 MB for 100 million inodes. |
| A hash of the whole block list | Not built for S3. One page of a listing could follow 2.5 million blocks. |
| A hash that each concat extends, beside the marker | Not built. It needs an attribute for every concat's target, and matters only after a restore. |
| The file id in every first block's pool id | Not built. It needs no record, but would fail every open stream at the upgrade. |
| The incarnation in the ETag | Not built. A restore would drop the digest and the metadata of every object. |
| The marker, advanced by the rules above | Chosen. A file that has only grown stores nothing, and a call reads at most the attribute that it read before. |

**Wrong guess.** I first took the declared loss for covered, because it seals the block. It does so only if no replica remains; otherwise an append writes other bytes at the same offsets.

**Costs.**

- Every opaque S3 ETag changes once, at finalization. Those of uploads stay.
- An open stream of a snapshot's file, or of any file in a cluster that was ever restored, can fail once with "has changed" when a server of this release first answers it.
- After a restore, streams of unchanged files fail in the same way. The server cannot know which files the discarded history has extended.

**What remains.** The stored rules need feature version 5, except that of the first block: at version 4 an ordinary record of an attribute precedes that concat.
`streamNoticesADeclaredLossAtFeatureVersion4` is expected to fail. A compaction changes the HTTP tag of unchanged bytes. Two restores in a row, neither yet accepted, have one history id. If even the reserve of the
attribute table is full, a truncate is refused, but the other causes leave the marker as it is.

**Test.** `ContentIdentityTest` checks after each of 10,000 random changes that different contents share no identity, and that unchanged ones keep theirs.
