# Bug: one read of the change feed deposed the active server

Found by an independent tester (a model).

**Symptom.** A poll of an unrelated watch caused a failover, after 16,384 renames of a directory above 1,024 watches.

**Cause.** A read was bounded by its events, and read each event's watch ids from the ring one byte at a time.

**Fix.** It reads an event's ids at once, and ends by a `RowBudget`.

**Cost.** Such a poll needs more calls, some with an empty page. It takes 61 ms in all.

**Test.** `TaskBudgetTest.readsAFeedWhoseEventsConcernTheMostWatches`.
