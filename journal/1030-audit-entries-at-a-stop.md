# A stopping server acknowledged changes without an audit entry

**Found by** an independent tester (a model), as a lead from the code.

**Cause.** SIGTERM flushed the queue once, while other threads went on sending replies until the process ended. Also, `dropped=N` was
written at the start of the next batch, before up to 64 MiB of entries that preceded the gap.

**Fix.** `AuditWriter.close` sets a flag and then flushes. A reply adds its entry, and is sent only if the flag is still clear. The count of
dropped entries travels in the queue with the next entry.

**Test.** `AuditWriterTest.sendsNoReplyAfterTheFinalFlush`. `recordsTheCountOfDroppedEntriesInTheLog` asserted the wrong position, and now asserts the right one.

**Rerun.** Both tests fail without the fix. On a real cluster, all of 71,071 changes through four SIGTERMs were in the log.

**Cost.** With a hung audit disk, audited calls get no reply during the last second of a stopping server.
