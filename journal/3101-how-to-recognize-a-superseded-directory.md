# How to recognize a superseded directory

**Problem:** Each boot without a disk leaves a second directory under one name, and either can return (3100). Both are intact, and on an idle cluster their logs are equal. Only another
process can know which one is current.

**Rule:** The marks, which every journal process merges and saves, carry one entry for each member. A directory counts once its entry is synced where every later majority finds it.

| Option | Result |
| --- | --- |
| Refuse an empty directory until an operator formats it | A replaced disk would no longer catch up by itself. |
| Commit any record after an admission, so that a mark reveals the former directory | Marks are saved once a second, so a window stays. It does nothing for a server's watermark. |
| The ids in the membership | A node knows a membership only after its commit, so the wait for syncs stays. Each admission would also end elections, and compete with an operator's change. |
| Store the ordered process ids | They rise at every start, so a former directory overtakes the current one by restarting twice. |
| A journal node issues its own ordered id | An entry that reaches one node, and is heard late, would take the vote from a node that has been admitted since. A candidate counts such a node against the minority, so that is unsafe. |
| The writer issues a node's entry, ordered by epoch and round | Chosen. Each admission overrides earlier entries. The id is the directory's frame salt, so existing directories have one. |
| A server issues its own ordered id | Chosen for servers, because one must be elected before there is a writer. A wrong entry only makes a watermark incomplete. |

**Wrong guesses:**

- That the journal nodes' entries suffice. A server's superseded watermark also verifies a journal node's snapshot, which the fault model allows.
- That a majority suffices for a server's entry. That snapshot forgets it (`BUG_REGISTER_ON_MAJORITY`), so it needs what a commit needs.
- That a majority of superseded directories cannot be detected. The first of them was registered on the others, while those were still current.
- The first version made its entries before a new journal had its namespace id, which clears the marks. And a removed server entered itself again at every report, until the simulation ran out of memory.
- The first commit also applied a replaced journal's table to restored nodes, so a server that had kept its directory never loaded. Only `RestoreOnRestartedNodesIT` showed that; `SupersededDirectoryTest` now does too.

**Model:** `model/directories.pml`. It finds all 8 planted bugs. Its one counterexample was its own mistake: a writer counted a node's acknowledgement without the report that precedes it.

| Case | States |
| --- | --- |
| A node and a server switch directories | 5.8 million |
| The server switches, and the node returns on a snapshot | 0.4 million |
| The same while two voters grow to three | 11.1 million |
| The node switches, and the server returns on a snapshot | 3.1 million |
| Two of three nodes switch | 6.7 million |

Growth with both switching found nothing in 32.7 million states, and did not finish in 5 GB. The model switches each directory once; the simulation does so repeatedly.

**What stays:** A snapshot has the id of its original. So snapshots of most journal disks, or of a journal disk and a server's, remain outside the fault model: the reachable processes are then in
exactly the states of a history without the lost commit, and no rule can tell the two apart.
