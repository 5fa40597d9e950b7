# A preferred server that could not win held up the others

**Found by:** An independent tester (a model), by reading the code. The simulator confirmed it.

**Cause:** It gave way only after every third loss (0618), and each of these elections held the promises for 10 s.

**Fix:** It also gives way after an election that has reached that timeout.

**Test:** `FailoverTest.preferredServerThatCannotWinDoesNotStarveAnother`.

**Cost:** 600 ms after such an election. The first 10 s remain.
