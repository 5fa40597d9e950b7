# A cold scan of 311,000 replicas

Each volume was ext4 on a loop device whose backing store served one request at a time, 8 ms each: 125 operations a second. It was mounted
afresh for each run, with empty replica files, of which the scan reads only the names, and 128 spare files. Times are from process start until
every volume is healthy, on a machine with other load.

| Layout | Version 0.1 | Now |
| --- | --- | --- |
| 12 volumes of 26,000, three alternating runs | 6.2–6.3 s | 6.6 s twice; 8.1 s at the first start, which creates the node state files |
| One volume of 311,000, one run | Not measured | 48.8 s |

The time follows the directory blocks, which ext4 reads singly: by estimate 500 for 26,000 names, or 4 s. Nothing was changed.

| Option | Why not |
| --- | --- |
| List the 16 directories in parallel | Gains only on a disk that reorders its queue, which this model does not, so it could not be measured |
| Keep a sequential inventory file | After a power loss it is behind the directories, unless each close pays a second sync. As a hint it would report replicas that may not exist. |

Open replicas add a read of their unsynced bytes, which was not measured.
