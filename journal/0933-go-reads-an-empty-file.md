# After a router's kill, Go read a file as empty

**Found by.** An independent tester (a model), `go-reads-empty-file-after-router-kill`.

**Symptom.** `io.ReadAll` of 100,000 bytes returned none, and no error.

**Cause.** The first `Read` fetches the locations. The kernel ended the dead router's connection normally, and Go returned that `io.EOF` as the file's.
A router's stop, and a connection beyond `rpc.max-connections`, ended in the same way.

**Fix.** A router sets `SO_LINGER` to 0 on each socket that it accepts, so that any close is a reset. It clears the option when the first call has a
retry count, which only Go omits. An idle Go client now fails to write its next request, and so sends it to the other router.

**Test.** `RouterTest.resetsOnlyTheConnectionOfAGoClientWhenItEnds` failed without the fix.

**Rerun.** The read returned all bytes.

**Cost.** A response to Go that is unsent at the close is lost, and its call fails. A TCP proxy that turns resets into normal ends undoes the fix.
