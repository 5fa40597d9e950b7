# A Rust read whose status was evicted was not checked

**Found by** a model, from the project's records ([2342](2342-the-cost-of-a-call-and-bounded-tables.md)).

**How it showed.** After a million other unread statuses, hdfs-native read a replacement up to the old file's length, without an error.

**Cause.** A missing record passed, and so did a record that a later status had started after the eviction.

**Fix.** `EvictedStatuses` remembers every eviction, and the next read of that client and path fails. The retry passes.

| Option | Result |
| --- | --- |
| Fail every read without a record | Not built. deltalake's second status makes a new record, and the second of two readers of a path has none. |
| One Bloom filter of clients | Not built. A service that has ever lost one status would fail the first read of every file. |
| One Bloom filter of clients and paths | Not built. It saturates, and then does the same. |
| Four generations of 4 million keys with their clients, and a filter of the clients of older ones | Chosen. Only a client that outlives 16 million evictions is affected on all paths. |

**Cost.** Up to about 70 MB of heap, allocated at the first evictions, and about 0.8 µs for each eviction. An unchanged file fails once too: the server no longer knows that it is unchanged.

**A second bug.** The test took 48 s. `RecordTable` grew its array by exactly one row, so each of the first million statuses of Go or Rust copied a
stripe: 45 µs on average on a loaded machine, against 0.6 µs in a full table. The array now grows geometrically.

**Tests.** `ReaderTrackerTest.refusesRustOneReadAfterItsStatusWasEvicted`, `EvictedStatusesTest`.
