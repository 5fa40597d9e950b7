# Bugs: S3 moves and conditions that lost data

An independent tester (a model) found each of these. S3 has no rename, so a client copies and then deletes, and trusts both answers.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `If-Match` replaced bytes that an HDFS writer had synced since that ETag. | An open file's ETag covers only its recorded length. | An open file matches no ETag in a change (412). | `ObjectCallsTest.matchesNoETagOfAnOpenFileAndDeletesNoSuchFile` |
| A move of an open file copied its recorded length, and deleted the rest. | The same length | A copy from an open file, and its delete, get 409. The delete is refused too because a move to a local disk sends no copy. | `S3GatewayIT.movesNoFileThatIsOpenForWriting` |
| `s5cmd mv "a b"` copied `a+b`, and deleted `a b`. | `x-amz-copy-source` kept a plus sign. | It is a space, as in a query. | `decodesAPlusInACopySourceAsASpace` |
| A move between nested buckets' names of one file deleted it. | The guard compared names. | A file has one name; see below. | `copiesNoFileOntoItselfThroughAnotherBucket` |
| Deleting a bucket's keys removed an empty bucket inside it. | Only ancestors were checked. | That key gets `AccessDenied`. | `ObjectCallsTest.givesTheFilesOfAnInnerBucketNoKeysInTheOuterOne` |
| `rclone move` from the outer bucket's name of a directory to the inner bucket deleted every file. | rclone saw equal files at the target, and sent no copy. | A file has one name. | The same |
| The retry of a conditional upload replaced the file while an HDFS writer had it open. | A recognized repeat was committed again. | It only discards its staged file. | `changesNothingForTheRepeatOfAConditionalUpload` |

**Nested buckets.** I first refused a copy onto the same path, and then deletes through the outer bucket. Neither stopped `rclone move` from the inner bucket to the outer one, which sends only valid deletes.
So the outer bucket now neither lists, reads nor writes the inner one's directory, and those guards are gone. Its listings first omitted that directory, and an independent tester (a model) showed that `aws s3 sync --delete` then emptied it in a mirror. Such a listing now fails.
The tester's script for `rclone move` uploaded through the outer bucket. Its copy uploads through the inner one, and tries both directions.

**Cost.** The file of a dead HDFS writer cannot be deleted through S3 until its lease has ended. The delete does not start a recovery: its retry would then succeed, and
remove bytes that the client's earlier download lacks.
