# Nodes hold their directories by descriptor

**Problem:** A journal node that started on an empty mount point created a state with a new frame salt. After the mount it saved that state by
path, over the disk's own. At the next start no frame verified, and all were removed as a torn tail. Rolling reboots with late mounts emptied all three logs,
in 2 of 2 runs on real processes. Storage nodes and servers wrote by path too.

**Rule:** A node reaches only the directory that it opened before it read the identity. Detecting a replacement is then a matter of availability, so a
timer suffices: 250 ms for a journal node or server, and the volumes' periodic check.

| Option | Result |
| --- | --- |
| Compare the identity before each write | A mount between the check and the write remains. |
| Refuse an unformatted journal directory | An empty node could no longer catch up by itself, and an unmount remains. |
| Paths through `/proc/self/fd` | An open took 3.1 to 3.8 µs. Only `mkdir`, `statvfs` and the audit log use it. |
| `openat` and its relatives, through `SecureDirectoryStream` | Chosen. |

Three alternating runs in one JVM with the storage node's compiler, on a busy machine:

| | By path | Held |
| --- | --- | --- |
| Open and close | 2.2 to 2.4 µs | 2.4 to 2.7 µs |
| Rename | 11.5 to 13.4 µs | 10.9 to 13.2 µs |
| List 50,000 replicas | 89 to 100 ms | 88 to 101 ms |

The guess that a shorter path would make the open faster was wrong: computing the relative path and the stream's lock cost about 0.25 µs. Reads,
writes and syncs use the same channel as before.

**Where:** `NodeCommand` gives a journal node or server a runtime whose only disk is the held directory, so no component can forget it. A volume
holds its root in `VolumeDisk`. `openat` crosses mounts, so a journal node also holds `log` and `checkpoints`. Holding each of a volume's 18 subdirectories
was rejected: a volume already has to be one file system for its renames.

**Restart:** An exit needs a supervisor, which a local cluster lacks, and a restart inside the JVM would have to stop every thread first. `execv` keeps the process
id and its start time, so pid files and systemd notice nothing.

**A log in which no frame verifies** is renamed, and the node does not vote. Taken literally, that would stop a new cluster whose nodes all lose power in their
first write. Such a write leaves the padding or an intact header in its first sector, so those two cases remain torn tails.

**Tested:** The original reproduction passed 3 of 3 runs. Bind mounts before, at four moments during and after a start, lazy unmounts, and a foreign disk over the running
node left every unidentified disk unchanged, for a journal directory, its two subdirectories, a server's directory and a volume. The foreign disk was not tried on the subdirectories.

**Not tested:** End-to-end throughput, NFS, and systemd itself. Mounts inside these directories are the subject of 1720.
