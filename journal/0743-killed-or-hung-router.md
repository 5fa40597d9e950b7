# A killed or hung router stops Go and Rust (K26)

**Found by.** The project's own records.

**Symptom.** A killed router fails Go calls and hangs Rust calls. A hung one blocks both, and Hadoop 3.3 with its defaults.

**Cause.** Go's `Execute` (2.4.0) returns every read error but `StandbyException`, and sets no deadline. hdfs-native 0.12.4 awaits
a response with no timeout, and its listener ends without completing calls.

**Fix.** None. Only the process that owns the connection can send those clients on, and it is dead or hung. Killing a hung router
would only turn one case into the other, and was not tried. A router on the client's machine avoids both.

**Test.** `RouterFaultIT.goClientLeavesHungRouter` is expected to fail.
