# The entity tag is a hash of the block list

**Problem.** The gateway sent no `ETag` and ignored `If-Match`, so no client could keep its ranges within one version of a file.

| Option | Result |
| --- | --- |
| File id, truncate marker and length, with the id from a status call | Not built. Hadoop's block list has no file id, and an overwrite between the two calls gives the bytes another file's tag. |
| The same, and open by file id | Not built. It adds a call to each download, and the audit log would name the id instead of the path. A restored backup can also reach the same three values with other bytes. |
| A hash of the stream's own block list and length | Chosen. |

The hash covers each block's pool id (which has the truncate marker), id, stamp and offset. Block ids are never issued twice, and the bytes under an id and stamp never change, so equal tags mean equal bytes. The tag and the bytes come from one reply, and no call is added. A stream that must fetch its list again fails if the list has changed.

The converse does not hold: a recovery or an empty append can change a stamp, and so the tag, of unchanged bytes. A client then reads again. All empty files have one tag.

**Changes** with `If-Match` or `If-None-Match` get 400. A check before the change would not be atomic, and ignoring the header would lose the update that it guards.

**Wrong guesses.** Jetty's `getCSV` answers a weak tag with 400, so the list is split by the gateway. Jetty also gives an empty 304 a `Content-Length` of 0, unless the headers are committed first.

**Tests.** `ConditionalDownloadCases`. Every case failed on the earlier gateway.

Six downloads of 40 MiB were paused for 15 s across an overwrite, or a truncate and an append. Each returned only old bytes, and its tag then got 412. Tags were equal after a cold restart.

**Not tested.** Tags across a restored backup or before finalization. Those six downloads could still read the old replicas, so probably none fetched its list again.
