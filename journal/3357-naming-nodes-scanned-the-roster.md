# Bug: an action that named 2,900 nodes deposed the active server

Found by an independent tester (a model).

**Symptom.** About every third `admin maintenance` command failed with "the server was deposed during the call".

**Cause.** Each name streamed the whole roster twice, and the selection was resolved twice.

**Fix.** One pass groups the nodes by name or rack, ignoring case. The named nodes are a set.

**Cost.** None known.

**Test.** `NodeSelectionsTest`, which counts the visits.
