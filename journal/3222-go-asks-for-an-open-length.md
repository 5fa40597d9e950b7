# Go 2.8 asked storage nodes for an open file's length

**Found by** a model, from the client's source (`FileReader.getBlocks`).

**Cause.** If a reply says `underConstruction`, Go 2.8 replaces the last listed block's length by its replica's. After a truncate that includes the cut bytes, whose read is
refused, and a restarted replica gives no length. The server had already decided the length for Go, but kept the flag.

**Fix.** A reply to Go presents the file as closed, so Go reads to the length of its status, as its earlier versions do.

**Test.** `ReaderTrackerTest.presentsAnOpenFileToGoAsClosed`. Go 2.8 itself was not run.
