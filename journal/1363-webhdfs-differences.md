# Unlisted differences from HDFS's WebHDFS

**Found by** an independent tester (a model), who sent the same requests to HDFS 3.5.0.

| Request | Before | Now |
| --- | --- | --- |
| `createflag=OVERWRITE` for a missing file | Created it | 404. Like the check for an existing file, this precedes the upload. |
| `SETTIMES` with a time below -1 | Succeeded, and changed nothing | 400 |
| A number stated as `null` | 400 | Its default |
| `OPEN` below a file, where the status finds nothing | 403 | 404 |
| `GETDELEGATIONTOKEN` | 400 | A null token |
| The content summary of a file, also over RPC, as in `fs -ls -e` | No policy | `Replicated` |

**Unchanged, and now listed.** `SETPERMISSION` needs its parameter, where HDFS would set 755. An attribute without a value reads as empty,
because Hadoop's RPC does not tell the two apart. Over RPC a negative time means "unchanged"; the bytecode of HDFS 3.5.0 has the same check.

**Test.** The first five have new cases in `HttpGatewayIT`, and `DifferentialIT` now compares the policy. Each failed without its fix. Both run real processes.

**Cost.** A denied download makes one more call.
