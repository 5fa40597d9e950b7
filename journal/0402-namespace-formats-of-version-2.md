# Namespace formats of feature version 2

Only the chosen options were built. Timings are single runs on a busy machine.

## Extended attributes

All of an inode's attributes were one blob, so setting one byte beside 31 large attributes rewrote and journaled 496 kB. Journaling
only the change would still have rewritten the blob. Now each attribute has its own blob under an index of 8-byte entries, and an inode
converts at its first change. In bursts of 1,000 such calls, the slowest took 23–39 ms against 2.2–3.1 s (three runs each).

## Open files

Leases stay on the heap. Moving them to a table would have needed both forms until an upgrade is finalized. A client's leases share
its strings, so a million open files with a block each take 233 MB of live heap. Their checkpoint took under 6 s, and a cold restart
6.3 s, of which 4.5 s was loading: both sections are parsed, not mapped. The check for expired leases visited every lease each second,
and now visits 4,096.

A fixed limit for each user is either too low for a pipeline account or lets a few users fill the table. A user may instead hold four
times what remains free, as switches share buffers: alone a million, and the next user then 200,000.

## Allocated ids

A record states its new file ids and block id, and replay takes those rows out of the free lists wherever they are. That costs nothing
while both sides use the same order, because the row is then at the head. Generation stamps still come from a counter, and the order in
which a deleted tree is reclaimed is still part of the format.

## Quotas, ACLs and the trash

Directory rows already held their subtree's usage, so a quota is a map entry and a walk over the ancestors.

ACLs could have been part of the interned owner and group, but those pairs are never freed, so `setfacl` in a loop would have locked new
users out. A blob for each inode would cost about 100 bytes a file and a parse for each check. So equal lists are shared by a counted id.
30,000 `mkdirs` under a quota and a default ACL took 1.5–1.6 s, and 1.4–1.6 s without (2.7 s in the first, cold run).

With the trash on, Hadoop's shell removes nothing for a user who cannot create `/user/NAME`, and the first superuser to remove a file
would create `/user` with mode 700. Either would have broken `rm` on existing clusters, so the server creates both. Moving 30,000
directories to the trash took 36 ms, and one 19 ms.

DistCp needed more than `-pa` to keep access narrow: with `-update` it skips the top directory's attributes, and it sets every
permission after it has written the data. Hence `-updateRoot` and the private staging directory.
