# A superseded directory voted, and an acknowledged file was lost

**Found by:** an independent tester (a model), on real processes with loop mounts.

**How it showed:** A machine with a journal node and a server booted once without its disk, on an idle cluster. Both rejoined from the empty mount points, and committed
a file while another machine was down. After a site restart on the real disk, that machine and the lagging one elected a server without the file. In a variant one epoch was won twice.

**Cause:** Only a high-water mark revealed a former directory, and no mark moves on an idle cluster. The watermarks would have, but the server's was as old. The fault model
excluded that pair, although the manual allows the boot order that creates it.

**Fix:** The marks name each member's current directory, and any other is treated as empty (3101). It needs feature version 5.

**Cost:** An empty journal node waits for one more sync on a majority of the others. An empty server without an active one needs every journal node to sync, and no
longer only to answer. A superseded server directory is as good as an empty one, so it is not elected while a journal node is down and no server is active.

**Tests:** `SupersededDirectoryTest`, of which 7 of 10 cases fail without the fix. `RandomFaultTest` has the fault: 45 of its 70 seeds fail without the fix, and 1,500 pass with it.
