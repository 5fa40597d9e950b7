# Ranges of a multiple of 640 MiB pass for streams (K10)

From the project's own records ([0400](0400-location-replies.md)): extra entries from `getFileBlockLocations`, and a failed prefix checksum.

**Cause.** The request equals the open of a stream with Hadoop's defaults.

**Partial fix.** Go, and a Java client that has opened a stream with the generated prefetch size, now get the exact range. If that JVM also
has streams with Hadoop's defaults, [0783](0783-streams-with-a-short-prefetch.md) protects them, with its one remaining case.

**Test.** `ReaderTrackerTest.classifiesDefaultPrefetchLengthAsRangeForGoAndGeneratedConfiguration`, which failed without the fix, and
`BlockLocationsTest.returnsExactRangeOfPrefetchLengthToACallerThatIsNoStream`. The reproduction of Go's read of 640 MiB passed. No Java client
was run on a file of that size.

**Still open.** For any other client the two requests are identical. The exact range would expose every default stream to the remaining
case of 0783, and mixed bytes are worse than extra entries. It is an expected failure in `ReaderTrackerTest`.
