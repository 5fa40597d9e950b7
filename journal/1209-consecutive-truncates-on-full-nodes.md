# Consecutive truncates fail on full nodes

**Found by.** An independent tester (a model), `truncates-in-a-row-fail-on-full-nodes`. **It is open.**

**How it shows.** Of 12 truncates of 2 MiB files, sent back to back to full 200 MiB volumes, the last 6 failed (one run). Those files were unchanged.

**Cause.** Each copy takes its space from the [reserve](1203-truncate-on-full-nodes.md) at once. The replaced block frees its space seconds later: the server must order its deletion, and a periodic check must purge the trash.
`VolumeMonitor.fitsInReserve` neither counts nor purges the trash. A failed truncate's copies on other nodes wait in the same way.

**Outline of a fix.** Purge the trash before that check. While a holder has pending deletions, answer a failed copy with a retryable error. The first alone leaves the wait for the deletion.

**Changed.** The error advised only to delete a file. It now also advises a repeat, which `WriteCallsTest.namesTheRemedyIfNoNodeCopiesThePrefixOfATruncate` checks.

**Tests.** [1325](1325-fast-writes-used-up-the-reserve.md) fixed the part of the trash, and names the test of the rest.
