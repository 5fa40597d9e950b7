# Many downloads of an open file never got its blocks while one member was silent

**Found by** an independent tester (a model), as a case that [1400](1400-gateway-block-list-livelock.md) had missed.

**Symptom.** 90 of 100 downloads had no response in 60 s.

**Cause.** A download released the file's permit after "It is in progress". Its retry queued behind the others, and came after the router had dropped the reply.

**Fix.** An open file's permit covers the retries. The permits of closed files still do not, because a held call would then delay every other file.

**Test.** `BlockListsTest.startsNoFurtherRequestForAnOpenFileWhileEightAreInProgress` failed without the fix. In the tester's script all 100 end, the last after 14 s.

**Cost.** During an outage, further downloads of an open file wait behind eight others, and notice a disconnect only afterwards.
