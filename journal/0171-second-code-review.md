# Second code review

A model that had written none of the code read it against the documented limits, Hadoop 3.5.0's client, and the
documentation of Netty, the foreign memory API and the system calls. [0090](0090-code-review.md) is the first review.

## Fixed

| Finding | Effect | Test |
| --- | --- | --- |
| Two overwrite cases under default settings ([0170](0170-streams-that-ask-again.md)) | Bytes of two files in one stream | `OverwriteUnderStreamIT` |
| A server that listed one of three journal nodes was its own majority | Acknowledged changes on one disk | `MembershipTest` |
| A journal node served a metadata server that it did not list, but would not wait for its witness after a restart | With an old disk and another node down, lost changes | `MembershipTest` |
| `RollbackDetector` and `declare-lost --blocks` could append after a demotion | The server halted | `SafeModeTest`, for the first only |
| Hosts separated by spaces or semicolons, `0.0.0.0`, a quoted superuser, and directories with `~`, `$`, quotes or a URI scheme were accepted | A node used another address or directory than the operator meant | Unit tests of the settings |
| Data files and backups took the default umask | Any local user could read them | Checked by hand |
| Control and bidirectional characters in names reached logs and terminals | Forged or reordered lines | Checked by hand on a local cluster |
| `StoredDataIT` took the checkpoint's id from a listing | It would have passed if the checkpoint had failed to load | It now restores the stored backup, which lacks the older log |

Generated variations of `keelfs.conf` and of the rack file (line endings, byte order marks, spacing, case) were all read
correctly or refused. The misread values above came from typing what an HDFS operator would.

Rate limiting and native linking each existed several times, and now exist once (`Throttle`, `NativeFunctions`).

Four findings were in changes of the same day, and were fixed with them: a listing by file id could list the root during a
rename; an operator's trust in a single pipeline member outlived its block; the warm-up's port offered the real operator
calls; and the log line of a replayed operator action had lost its time.

`0.1.0-with-witness.zip` is a second fixture, with the one new stored file, `journal-witness`. The retry cache's wrap
counts use bits that were zero, and no fixture has a client whose ids have wrapped.

## Left alone

| Finding | Reason |
| --- | --- |
| If one thread calls `hsync` while another crosses a block boundary, the client can send the previous block's length for the next. Readers fail until the writer passes that length. | The server cannot tell it from a true length. HDFS has the same race. |
| A node that runs out of descriptors halts when it dials, and retries `accept` without a pause. | A halt is within the fault model, and the systemd units raise the limit. |
| After a failed sync and a restart of the process alone, the page cache can hold bytes that the disk lacks. | The write was not acknowledged by that node. The scrubber finds the damage, and other replicas repair it. |
| `hflush` does not sync by default. | That is its contract in HDFS, and `transfer.sync-on-flush` changes it. |
| A packet or a checksum chunk above its limit gives the client a vague error. | The data transfer protocol has no field for a reason in an acknowledgement. The node logs it. |
| `RecordFile` and `Envelope` do the same job. | Both are stored formats, so merging them needs a migration. |
| `HeapTableMemory`, which only tests use, is in the metadata jar. | It is three one-line methods, and the tests of two modules need it. |
| The prompt of `declare-lost --blocks` does not count the open blocks that it affects. | It names the risk, and the audit trail has the count. The server's status has no such field yet. |
| `ScratchServer` and `WarmUpClient` look like test code. | A standby runs them in production. |

## The simulator's relaxed checks

The corrections in [0112](0112-biased-simulation.md) were read a second time. None can hide a lost or wrong byte. Two allow more copies
than before, for a block with a lost holder or a late prefix copy. `hasJournalNodeRecovered` accepts a damaged log range
once every peer has trimmed further than the node, without checking that the range is among the trimmed records.

## Checked and found correct

Buffer ownership and backpressure in the Netty handlers; the ordering and the termination of optimistic reads; the lifetime
of mapped tables; short reads and writes, and `sendfile`; directory syncs after renames; the journal's halt on a failed
sync; the client's pipeline recovery; HTML escaping on the status page. Nothing uses `O_DIRECT`. The distribution has no
test or benchmark jar.
