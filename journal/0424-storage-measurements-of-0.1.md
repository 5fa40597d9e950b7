# The storage measurements of version 0.1

docs/storage.md keeps the main figures. This is the full record as that page had it.

`bin/keelfs-bench stream [--system hdfs]` uses unmodified Hadoop 3.5.0 clients in closed loops, replication 3, 128 MiB
blocks and a sync at close (`dfs.datanode.synconclose`), and compares every byte that it reads. Each phase runs once
untimed first. HDFS 3.5.0 runs on the same JDK with one NameNode and a local edit log, without its native library, and
with the client's 400 ms back-off at close cut to 2 ms. KeelFS pays for three journal nodes. Reads come from the page
cache. CPU is that of all storage processes. Ranges are over three runs of each system, taken in turn.

## One machine

Three storage nodes and the clients share an 8-core AMD EPYC virtual machine and its one virtual disk. Before each run the page
cache is filled by reading a sparse file of the memory's size, as it always is on a node in service.

| Measure | KeelFS, 4 clients | HDFS | KeelFS, 1 client | HDFS |
| --- | --- | --- | --- | --- |
| Streaming write, MB/s | 713–766 | 459–571 | 410–550 | 259–399 |
| Write CPU, s/GB | 5.4–6.0 | 5.6–7.1 | 4.5–6.3 | 7.5–11.0 |
| Streaming read, MB/s | 7,381–8,874 | 6,938–8,125 | 2,378–3,369 | 2,324–3,362 |
| Read CPU, s/GB | 0.33–0.39 | 0.42–0.47 | 0.29–0.41 | 0.31–0.43 |
| Random 64 KiB reads a second | 9,039–11,960 | 6,951–9,627 | 4,234–6,842 | 2,070–3,168 |
| 4 KiB files created, written and closed a second | 208–263 | 133–212 | 61–133 | 35–56 |
| `hflush` of 1,000 bytes, a second | 3,752–6,909 | 6,897–8,364 | 1,204–2,286 | 1,491–1,921 |

The options are `--file-mib 384` and `--clients 1`. In the worst of the three pairs with 4 clients, KeelFS used 8% more CPU than
HDFS for writes and read 9% slower; it was ahead on both in the other five pairs. With 4 clients its `hflush` is up to 55% slower.

Without filling the page cache, most of a write's CPU time is the hypervisor providing new pages. KeelFS then writes 270–301 MB/s
for 19.5–21.2 s/GB, and HDFS 168–224 MB/s for 21.4–25.9 s/GB (`--file-mib 384 --phases stream`).

| Storage process | Resident, MB |
| --- | --- |
| Peak with 4 clients | 82–85 (HDFS: 420–470) |
| Peak with 32 clients on three nodes, after about 70,000 small files | 89.2–89.9 |
| Peak while receiving 8,000 repair copies of 10 KB at once, on 2 cores (six runs) | 100–105 |
| Idle with 300,000 replicas (two runs) | 88, after a peak of 125 during the scan |
| Idle with 1 million replicas (two runs) | 113, after a peak of 165 |

The node runs a full collection whenever its heap grows. With 1 million replicas that pauses it for 40–85 ms.

## Separate machines

Each storage node has a 2-core virtual machine, the metadata servers and journal nodes share an 8-core one, and 24 clients run on
twelve 3-core machines, with 32 MiB blocks
(`--client-conf DIR --drivers 12 --driver-index I --clients 2 --file-mib 64 --duration 6 --phases stream`). The virtual network
passes through the machines' own cores and is the limit. Both systems follow it, and are equal within its noise.

| Storage nodes | KeelFS write, MB/s | HDFS write | KeelFS read, MB/s | HDFS read |
| --- | --- | --- | --- | --- |
| 3 | 101–112 | 70–108 | 530–656 | 535–803 |
| 6 | 174–242 | 145–241 | 1,125–1,153 | 998–1,138 |
| 12 | 263–415 | 235–361 | 1,065–1,378 | 1,141–1,294 |

Neither system's reads grow much from 6 to 12 nodes with these client machines.

## Small files

The target is twice HDFS's rate. KeelFS meets it with three storage nodes on separate machines, and misses it elsewhere. The ratio
is that of neighbouring runs.

| Machines, clients | KeelFS, files a second | HDFS | Ratio |
| --- | --- | --- | --- |
| 3 separate storage nodes, 48 (`--clients 4 --duration 10 --phases small` on each driver) | 452–506 | 197–209 | 2.2–2.6 |
| 12 separate storage nodes, 48 | 743–875 | 487–559 | 1.5–1.7 |
| One machine, 1 | 61–133 | 35–56 | 1.7–2.4 |
| One machine, 4 | 208–263 | 133–212 | 1.0–2.0 |
| One machine, 32 (`--phases small --clients 32 --duration 50 --keep`) | 727–742 | 439–493 | 1.5–1.7 |

In the last row a file costs the storage nodes 3.5–3.6 ms of CPU, against 8.2–9.0 ms in HDFS.

## Cost of `transfer.sync-on-flush`

| Disk, clients | Write, MB/s: off | on | `hflush` a second: off | on |
| --- | --- | --- | --- | --- |
| Virtual disk, 1 | 133–224 | 107–118 | 1,028–1,874 | 516–579 |
| Virtual disk, 4 | 284–311 | 266–291 | 4,027–5,660 | 1,498–1,950 |
| Limited to 200 operations and 150 MiB a second for each node, 2 | 160–161 | 23–26 | 1,780–2,840 | 45–47 |
