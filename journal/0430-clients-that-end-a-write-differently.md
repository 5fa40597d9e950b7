# Clients that end or repair a write differently

## Problem

hdfs-native recovered 110 pipelines in 30 Delta table writes, and 26 of 40 writes failed on three nodes. HBase did not start. Dead node
detection made healthy files unreadable. An EIO in `sendfile` left no trace.

## Causes

| Symptom | Cause | Now |
| --- | --- | --- |
| The last ack is lost | After the last packet the first member drained its input and closed at EOF, while the ack thread still waited for the next member. Java and Go close only after that ack; Rust half-closes at once. | It waits for the ack or a failure, and then drains. |
| "Failed to add a datanode" | Rust's transfer request names the length that it has buffered, and the source required that length. | The source sends what it has. The resumed pipeline already checks the acknowledged length. |
| The same, after a failed setup | Rust ignores the setup's status, dropped the healthy first member, and asked a member without a replica for a transfer. | The refusal is repeated as an ack that names the member. Such a transfer succeeds with nothing sent, and a recovery with no acknowledged byte creates the replica. |
| HBase is refused | It opens a pipeline of one to each member. | The minimum count is not checked for a new block: the server chose the members, `updatePipeline` and `complete` enforce the count, and HBase waits for every member's ack. |
| Nodes stay dead | The detector's probe is `getDatanodeInfo`. | It is served. |
| EIO is ignored | Java reports a disk error and a socket error of `sendfile` alike. | Any failure verifies the range, at most 256 KiB that are usually cached. |

A wrong guess: we first recognized Rust by the prefix of its lease name, and the unit test agreed. The real client still failed, because
it uses a fresh UUID as its name on each data connection.

Rust still fails a write whose first member dies during the setup: `setup_pipeline` returns the error, and nothing above it retries.

## Why the tests missed them

The simulator calls the replica store directly, so it has no sockets to half-close. The black-box test ran only Hadoop's client, with one
configuration. The wire-level tests were written from that client's behaviour. CI now runs the Rust client too, and the ecosystem tests
HBase's log writer. A whole HBase was not run.
