# Bug: a gateway's changes outlived their clients

An independent tester (a model) cut a gateway off for 20 s. Its clients timed out, and wrote newer versions elsewhere. After the partition the gateway ran the old requests, which replaced,
deleted, appended to or truncated those versions. It took a missing FIN for a waiting client, but the partition had dropped the FIN too.

| Option | Result |
| --- | --- |
| A deadline below clients' timeouts | Not built. pyarrow's is 3 s, and requests must wait through a restart. |
| Commit only over the file id that the key had at the arrival | Not built. A partitioned gateway learns that id only afterwards. |
| Refuse a key that was modified since the arrival | Not built. It depends on two wall clocks, and a delete leaves no time. |
| Interim responses as probes | Not built. Go's client accepts only a few, and they prove nothing until TCP gives up. |
| TCP keep-alive probes during a change | Chosen, for every client and both gateways. The kernel ends the connection after 3 s without an answer, which the existing checks notice. |

Probes stop while bytes are unacknowledged, so a [padded](3155-gateways-that-hung-or-stayed-silent.md) response also sets `TCP_USER_TIMEOUT`. Java lacks that option, so the S3 gateway's JVM exports `sun.nio.ch`.

**Cost.** Five system calls for each change. A client that is unreachable for 3 s must repeat its request.

`GatewayServerTest.probesTheClientOnlyDuringAChange` checks the option. A real partition needs root, so only the tester's two scripts show the whole case.
One of them expected a timeout at its clients, which now get a reset; its copy accepts both, and checks the same objects.
