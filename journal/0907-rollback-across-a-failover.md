# A failover hid a short rollback

**Found by:** The project's own records (0870).

**Cause:** The successor compared the nodes' positions with the log at its own promotion, which had grown past them.

**Fix:** A server that is promoted before its start-up safe mode has ended, or before any node has connected, journals its
promotion's transaction as a limit. Until a record ends the limit, no node is told of a later transaction, and successors compare
with the limit. An id for each epoch's writer would have needed the history of epochs in every checkpoint. The empty record of an
election precedes the limit, so each election up to the first one that journals it can still hide one transaction.

**Test:** `SafeModeTest.detectsRollbackAfterTheLogHasGrownBeforeAFailover`.

**Rerun:** There is no script.

**Cost:** Two records at each cold start, from feature version 3.
