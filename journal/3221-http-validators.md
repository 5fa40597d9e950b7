# An append changed a snapshot's entity tag, and downloads had no time

**Found by** an independent tester (a model).

**How it showed.** A resumed download of a snapshot's file got 412 after an append to the live file. Snakemake took the time 0 for a file without `Last-Modified`, and kept a stale result.

**Cause.** The tag hashed generation stamps, and a snapshot's last block has the live block's. The gateway read only the block list, which has no time.

**Fix.** The tag leaves the stamps out, and rests on the truncate marker instead ([3223](3223-one-identity-for-contents.md)). A download fetches the status first, so that a
concurrent replacement can only make the time too old. `If-Unmodified-Since` fetches it again after the open.

**Cost.** One more status call for each download. Every HTTP tag changes once, with the gateway's upgrade.

**Tests.** `ConditionalDownloadCases`: `tagInASnapshotOutlastsAnAppendToTheLiveFile`, `tagOutlastsAnEmptyAppend`, `downloadHasTheModificationTime`.
