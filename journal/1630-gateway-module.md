# The gateway's module, and its hook into Hadoop's client

**Problem.** The gateway was one package of the command line's module. Its uploads read WebHDFS's parameters, so a second protocol could not use them. It also replaced a private field of `DFSClient` by reflection, which no compiler checks at a Hadoop upgrade.

**Layout.** `keelfs-gateway` has the packages `client` (Hadoop clients and retries), `http` (what any front end needs), `transfer` (uploads and downloads), `monitoring` and `webhdfs`. `ArchitectureTest` lets only the wiring depend on `webhdfs`. The resolved libraries of every module were the same before and after the move.

The gateway needs two hooks: one above Hadoop's retries ([1400](1400-gateway-block-list-livelock.md)), and one below them ([0761](0761-gateway-aborted-upload.md)).

| Option | Result |
| --- | --- |
| `DFSClient`'s constructor with a proxy | Not built. It is marked as for tests, and `DistributedFileSystem` cannot use it. |
| A provider through `dfs.client.failover.proxy.provider` | Not enough: it is below the retries only. |
| The same, with a proxy that retries by itself, and the client's own attempts set to 0 | Chosen. Only documented settings are used. |

The provider's constructor must name `HAProxyFactory`, whose package is `hdfs.server.namenode.ha`. That was the stated reason for the reflection. The class ships in `hadoop-hdfs-client`, so the architecture rule now exempts it and `ConfiguredFailoverProxyProvider` by name.

**Cost.** One more proxy in each call. A 64 KiB range on `/files` took 2.3 to 2.7 ms before and 1.8 to 2.7 ms after (medians of 500, three alternating runs after a warm-up, on shared cores).

**Not tested.** No second front end exists, so the interfaces of `transfer` have one user.
