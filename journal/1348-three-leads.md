# An HTTP error kept a damaged connection open, and two other leads

**Found by.** Independent testers (models), the first two by reading.

**The gateway.** Its check for a disconnect consumes up to 1 KiB of a pipelined request, and so sets `Connection: close`. An error reset the headers, and the server went on to parse that request without those bytes.
`GatewayHandler.sendError` now keeps the header. `HttpGatewayIT.errorClosesAConnectionFromWhichAPipelinedRequestWasConsumed` failed without the fix. It has no cost.

**A `concat` above 2 MiB is not retried.** On real processes with the generated configuration, six requests of 2.3 to 20 MB each failed within 0.4 s, with an error that names the limit.

**Wrong bytes after a seek of Go.** Debian's package is colinmarc/hdfs 2.3.0. Its `Seek` passes a distance to `BlockReader.Skip`, which takes an offset, and so discards too few bytes of the open stream. The server sends no message
and gets none. docs/compatibility.md describes it. In 2.4.0 the distance is right, but `Skip` does not advance the offset at which a read resumes on another node. That is from the source, and was not run.
