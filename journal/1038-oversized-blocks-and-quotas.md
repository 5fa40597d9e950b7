# A block beyond its block size exceeds a space quota (open)

**Found by** an independent tester (a model), as a lead; 0787 lists it as a cost.

`addBlock` reserves one block size. The metadata server's next call from that writer comes after the storage nodes have acknowledged the bytes, and
at `addBlock` a writer that will stop at the block size looks like one that will not. No option was acceptable, and none was built:

| Option | Effect |
| --- | --- |
| Refuse the close | Lease recovery must close the block at the same length, or it loses acknowledged bytes. |
| Reserve 16 GiB for each open block | Ordinary writes fail under any quota below 48 GiB. |
| Let storage nodes stop at the block size | HBase's log fails while it cannot be rolled, and its client blames healthy nodes. |

The excess is counted at the close, after which the directory takes no further block (`QuotaTest.countsAnOversizedBlockOnceItIsClosed`).
`keepsAnOversizedBlockWithinTheSpaceQuota` is expected to fail.
