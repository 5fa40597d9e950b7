# Listing open files in slices

**Found by** the project's own records. K32: `listOpenFiles` with a prefix that matches nothing visited every lease in one task.

**Cause.** Only matches counted towards the end of a page.

**Fix.** `OpenFileLister` visits 16,384 path components in a slice. It returns a short page, or holds the call if it has no match yet.
The other parts of K32 are not fixed: the timeout of `fsck PATH`, and the requests that wait on a router's link.

**Test.** `ListingTest.searchesManyOpenFilesInSeveralSlices`.

**Rerun.** There is no script.

**Cost.** A page can have fewer entries.
