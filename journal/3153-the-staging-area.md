# Bugs: the staging area of S3 uploads was an ordinary directory

An independent tester (a model) showed four effects. A rename to `.s3-uploads` made the server delete files that the user could not. A user kept a tree there beyond her quota.
`chown -R` of a bucket blocked its uploads for good, and `setrep` failed the running ones. The server recognized the area by its name and its owner, and both were the clients' to change.

| Option | Result |
| --- | --- |
| A hidden mark that only the server sets | Not built. It needs version 5 and an adoption of existing directories. `chmod -R` would still reach the parts, and a user's directory could take the name first. |
| Refuse changes in `BUCKET/.s3-uploads` | Not built. A rename can make any prepared directory a bucket's. |
| Reserve the name everywhere, and refuse changes | Not enough. Every recursive command on a bucket, and every copy of one, would fail. |
| The same, and omit it from listings and differences, like `.snapshot` | Chosen. No record changes, so it holds before finalization. |

`StagingGuard` checks each edit of a call. A gateway writes with its user's HDFS calls, so creating a file in one's own staging directory, and deleting, stay allowed. Such a file expires an hour after its close.
The expirer no longer looks at owners. It enters only directories whose names the server could have generated, because an earlier release let anyone use the name.
A completion now accepts parts of different replications, which two gateways' defaults can give.

**Cost.** An edit compares up to four names, and a listing's page looks up one. `count` of a bucket can exceed what `ls -R` shows. A directory of that name from an earlier release is hidden, and can only be read or deleted.

The tests are in `ObjectCallsTest`: `letsNoHdfsCallCreateOrChangeAStagingDirectory`, `hidesTheStagingDirectoryFromRecursiveCommands` and `completesPartsFromGatewaysWithDifferentReplications`.
