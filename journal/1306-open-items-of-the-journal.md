# Three minor bugs stay open

**Found by:** Independent testers (models). A developer (a model) weighed a fix for each, and tried none.

**No checkpoint while every server's disk is full.** A checkpoint is staged in the server's cache, because its upload names every chunk. Memory cannot
take that place for gigabytes. The journal is then not trimmed. `BlockedStartTest.writesACheckpointWhileEveryServerDiskIsFull` is expected to fail.

**The intact journal is taken for a rollback (1141).** The only evidence is the nodes' higher epoch. Ignoring that is unsafe: a node saves an epoch at once and a
transaction every 10 s, so after a power loss the epoch is also the only evidence of a real rollback.

**A moved node is suspected by a server that starts later (1148).** Peers could report the address that they probe. Where a name resolves differently on two
machines, the server would then discard every report about that node, and never detect its partition.
