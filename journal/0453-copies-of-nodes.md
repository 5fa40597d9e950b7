# Copies of journal nodes and metadata servers

## Problem

A journal node's copy is admitted like any restarted node. If the original was only paused or cut off, it returned still admitted, so each
could complete a majority and a committed record was lost. A server's copy could be elected at an address that no storage node knew. A node
that a server listed twice took the end of the second connection for the end of the writer. `DuplicateIdentityTest` has each case. The
simulator and the black-box test had only ever run one process for each name.

## Options

| Option | Verdict |
| --- | --- |
| Require equal address lists everywhere | A node could not move in a rolling restart, and one host name can lead to two machines |
| Store the address in the data directory | Refuses a node that has moved, and accepts an empty copy |
| The newest process wins | A mistaken copy would displace the healthy node |
| The first live process keeps the name, and a replaced one must be verified again (chosen) | No stored format changes |

Timeouts decide only which process has the name. A wrong decision makes a node unverified, which is always safe. The gap that remains is a
copy which is admitted without ever reaching the node that later forms a majority with the original.
