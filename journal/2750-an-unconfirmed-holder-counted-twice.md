# An unconfirmed holder was counted twice

Found by an independent tester (a model).

**Problem.** A holder and the active server fail together, and the successor then loses a second holder. A block that had the first among its [removed nodes](2640-removed-nodes-of-a-bound.md)
was not copied until that node was lost too, so it had one reachable replica for 10 or 60 minutes. A truncate, or a holder's earlier loss and return, is enough.
With six real nodes and 40 truncated files, 9 of 22 due copies were missing after 25 s.

**Cause.** The limit that is saved at a removal includes the unconfirmed holders. Each use added them again, because they may have been bounded ones when it was saved.

| Option | Verdict |
| --- | --- |
| Save the limit without them, and raise it when one is removed | It also raises limits that were saved before their holder became unconfirmed |
| Count no node as both unconfirmed and a possible holder | It helps only if one node is silent, and not if a rack is |
| A flag that the limit includes one unconfirmed holder | Chosen. Every removal and every lower limit clears it, which gives the earlier, higher count. |

**Cost.** The flag takes one of the limit's five bits, so a limit above 14 is not saved. A block with two unconfirmed holders still waits after a loss. It has a source only at replication 4 or more.
