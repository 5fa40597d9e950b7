# The trash aged during an outage

**Found by.** An independent tester (a model), `namespace/trash-ages-during-outage`.

**Symptom.** A removed file was deleted as soon as the journal or the end of safe mode made it restorable.

**Cause.** A pass added all monotonic time since the previous one.

**Fix.** `TrashEmptier` adds up the intervals between its slices, and drops any above 1.5 s. No slice runs in safe mode or without
a journal majority. A first version confirmed each slice with a journal round, which delayed calls on a slow link and failed
`ImpairedActiveTest`.

**Test.** `TrashEmptierTest.doesNotAgeDuringAnOutage` fails with the fix disabled.
`keepsARemovedFileForTheRetentionAcrossFailoversAndThenDeletesIt` relied on five minutes of safe mode counting; it now asserts
that they do not, and waits 20 s longer.

**Rerun.** Passed 2 of 2 times with a journal outage, and once with safe mode.

**Cost.** None.
