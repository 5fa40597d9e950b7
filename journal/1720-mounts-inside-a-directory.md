# Mounts inside a node's directory

**Found by:** An independent tester (a model), with bind mounts on real processes.

| Mounted disk | Before | Now |
| --- | --- | --- |
| Another cluster's `checkpoints`, on one journal node | The node restarted on it, and both peers copied its newer checkpoint. After the unmount and a restart, no server was elected: the log ended at 22, and the checkpoint at 129. | The node exits |
| Another node's `checkpoints` or `log` | Its checkpoints were pruned; its log was set aside | The node exits |
| Any disk over `checkpoint-cache` | The next checkpoint deleted every file on it | The server restarts, and deletes only names of chunks |
| Another volume's `blocks` | It received acknowledged replicas, and the volume stayed healthy | The volume fails until the unmount |

**Journal nodes.** Holding the two subdirectories (1610) only moved the mistake to the restart, which identified neither. Each now has an `owner` file, equal to one in
the node's directory. A namespace id in each checkpoint would also cover disks of earlier releases from their next checkpoint on, but it changes a message and a stored format, and says
nothing about a log. The cluster id and node index are too weak, because both have defaults. The first attempt compared with the state's frame salt. `UnverifiableLogTest`
refuted it: the previous release can replace that salt after a late mount, and such a node must still catch up by itself.

**Volumes.** A volume holds its 17 directories, which takes 51 more descriptors, and compares their mount ids with its own. Device numbers miss a bind mount.
`openat2` with `RESOLVE_NO_XDEV` would need no held subdirectory, but Java cannot make a channel from a descriptor. A periodic check alone leaves a second in which replicas are
acknowledged on the wrong disk.

**The audit log** holds its directory for one batch, and then follows the path. Holding it for good would turn `mv audit audit.old` into a failover, and would identify nothing.

**Open:** A `checkpoints` directory that no release with owner files has run on is still taken on trust.

**Not measured:** Each file call on a volume now looks up its directory in a map, and the kernel resolves two path components fewer.
