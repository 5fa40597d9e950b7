# The storage node's heap never shrank

## Problem

A node under repair load reached a heap of 590 MB with under 20 MB live, after 1,139 young collections and no full one. JDK 25's
serial collector expands the old generation for each promotion, and collects it only near the maximum. So every long-running
node drifted upwards, and the garbage of the start-up scan stayed for good.

## Options

A small `-Xmx` would end a large node with an out-of-memory error. We kept the collector, and `HeapTrimmer` asks for a full
collection whenever the committed heap has grown, at most twice a second.

| Replicas, idle after the scan (two runs each) | Before: resident | After | Full collections |
| --- | --- | --- | --- |
| 300,000 | 122 MB | 88 MB | One, 40 ms |
| 1 million | 227 MB | 113 MB | Three, 40 to 85 ms; the scan takes 3.3 s instead of 2.9 |

The pause is far below the 10 s after which a node is silent or a pipeline times out. Under 16 clients for 150 s, a node ran two
full collections, both in its first 9 s.

## Other options, one run each

| Option | Peak resident | Verdict |
| --- | --- | --- |
| No bytecode verification | 2.0 to 2.4 MB less | Kept |
| A young generation of 2 MB instead of 3 | 1 MB less | 2.5 MB, as it was in effect before |
| Ten times higher compile thresholds | 3 MB less | Dropped: more CPU until the code is compiled |
| Less inlining | 1 MB less | Dropped: more CPU |
| One `malloc` arena; no class archive | No gain | |

With 32 clients on three nodes the peak went from 93–101 MB to 88–91 MB, partly because small writes now need one thread.
