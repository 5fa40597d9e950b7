# The simulator excused every refusal of unknown outcome

**Found by.** The review of changed tests ([0890](0890-review-of-changed-tests.md)).

**Fix.** `DuplicateWorkload` fails if a server says "may still take effect" although its start-up safe mode had ended before the attempt was sent.

**Result.** 1,200 seeds passed, so it showed no bug.
