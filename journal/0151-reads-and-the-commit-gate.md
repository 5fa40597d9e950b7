# Reads and the commit gate

## Problem

A reply waited until every record applied before it had committed. With one call in ten a change, there is always such a record,
so every read waited for a sync, and each stall of a disk reached all calls. Each read also passed the apply thread singly.
At 105,000 calls a second that thread spent a third of its time sending rounds and an eighth waking network threads.

## Decision

I1 asks for two things, which can be separated: a round that began after the request confirms the epoch, and the records that the
reply *exposes* have committed.

- Reads share a round without records, which needs no sync. One such round is in flight at a time.
- `EditMarks` stores the transaction id of each edit under the inode that it changes, or under the directory that gains or loses a
  child. A read depends on the highest mark on its path and among its listed entries. No later edit affects its result, so the
  result is also that of a committed state once that mark has committed. Otherwise the read waits as before.
- Edits other than the eight common ones, and all records outside the namespace, count as touching everything. A new kind of edit
  is therefore safe by default.
- The apply thread takes all computed reads as one list, without visiting them. A reply thread hands them out.

Marking in `RowTable` would have needed no knowledge of edits. But every edit changes the usage totals in the root's row, and
leases are not in a table.

## Listings

A listing takes 50 µs or more, and a busy server applies an edit every 25 µs, so its optimistic read would seldom succeed and the
longest reads would fall back to the apply thread. A listing without locations is now valid if no edit that overlapped it marked
its path or an entry. An unrelated edit can still make a hash lookup miss, so "not found" and replies with locations are validated
against all edits.

A review found a hole in the first version: `/.reserved/.inodes/ID` builds its path from parent fields, which a rename clears for a
moment, so the root could be listed instead. Such paths use the strict validation (`ConcurrentQueriesTest`).

`EditMarksTest` applies random edits and checks that every result that changes names the edit.

## Effect

It was measured only together with the changes of [0150](0150-the-tail-at-peak-load.md) and the direct encoding of
[0153](0153-the-scheduler-and-pinned-threads.md). At 10 million blocks and without pinned threads, the median at 105,000 calls a second fell
from 7.1 ms to 2.4–4.8 ms, and saturation rose from 80,000–126,000 calls a second to about 217,000.

The cost is one more thread hop for every reply, and about 0.4 cores for the reply thread.
