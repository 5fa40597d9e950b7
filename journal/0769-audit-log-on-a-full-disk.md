# The audit log lost entries silently on a full disk

**Found by** an independent tester (a model).

**Symptom.** During 8 s of `ENOSPC`, 4,440 changes left no entry and no message.

**Cause.** logback's file appender swallows write errors, and discards entries while it backs off.

**Fix.** `AuditWriter` writes and rotates the files itself, and keeps unwritten bytes. Entries beyond the queue's limit are counted in the audit log too. SIGTERM flushes the queue.

**Test.** `AuditWriterTest.keepsEntriesWhileTheDiskIsFull` fails without the fix. The original reproduction passes.

**Cost.** The file is opened for each batch. A killed server still loses its queue.
