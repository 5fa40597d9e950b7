# Compiling the call path on a standby

## Problem

At full scale a failover had a write outage of 1.49 s (killed) and 0.67 s (planned), although the election itself takes
13 to 74 ms. Four planned failovers in a row, back and forth, showed why: 1.02 s for the first, and 0.15, 0.25 and 0.21 s
for the rest (200,000 blocks, 1,500 clients, 25,000 operations a second, a loaded machine). A standby has never run a
client call, so a new active loads, interprets and profiles that code while the whole backlog arrives. The clients' own
failover code is cold the first time too, so not all of the difference is the server's.

## Options

| Option | Verdict |
| --- | --- |
| Rehearse calls against a scratch namespace in the standby | Needs a second edit log, storage cluster and RPC client in the product. The compiler would specialize on those classes and deoptimize at the first real call. Not built. |
| Run a whole scratch cluster in the standby | Temporary ports and files, and Hadoop's client, inside a server. Not built. |
| The AOT cache alone ([0004](0004-aot-cache.md)) | Already in the figures above. Its profiles are used only once a method is called. |
| `-XX:+AOTCompileEagerly`, a longer training run, and initializing the trained classes at start | Chosen: about 40 lines. |

The flag alone compiled about 3,400 methods, and none on the call path: the JVM waits until a method's classes are
initialized. With the class list from the training run it compiles about 4,500, the RPC and namespace code among them, at
tier 2 (no profiling), within 2 s of the start. The optimizing compiler still runs only under real load.

Two mistakes on the way: the child JVM that assembles the cache inherits the options, and overwrote the log from which the
class list is made; and the list named classes that the JVM generates, which cannot be loaded by name.

The flag is experimental in JDK 25. Without a cache it does nothing.

## Result

Three runs on the loaded machine (load average 55 to 116) were useless: the first failover took 1.4 to 1.7 s, but the
control's p99 was up to 9 s. The gain of this change by itself is therefore **not measured**. `docs/performance.md` has the
failover figures with it.
