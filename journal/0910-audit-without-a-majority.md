# `admin audit` listed nothing without a journal majority

**Found by:** An independent tester (a model).

**Cause:** The server answers that call (0701), but the command looked only for a server with a majority.

**Fix:** After that search the command prints what the server without a majority knows to be committed. It still exits with 3,
because an unreachable successor may have committed more (I13).

**Test:** `JournalFaultIT.auditListsCommittedActionsWithoutAMajority`.

**Cost:** None.
