# A drain restarts with the return of a lost volume

**Problem.** 1066 kept "this volume was lost when its node was decommissioned" in the active server's memory, so a failover forgot it.

**Rule.** `RosterMonitor` journals `DRAINING` directly before it journals the return of a decommissioned node's lost volume. The ordinary drain then
decides, and `DrainMonitor`'s two sets of volumes are gone. A flag in the return's record would have needed feature version 4; with two old
records in this order, every prefix of the log is safe, also before finalization.

Two more intervals showed the wrong state:

- From the node's first heartbeat to the end of its report, which takes minutes on a large node. The status now shows `DRAINING` while a
  lost volume is working. `returnedNodeNeverShowsAsDecommissionedWhileABlockDependsOnIt` polls every 10 ms, and failed without the change.
- A volume that returns during a scan, which then misses some of its replicas. A scan now decides only about nodes whose volumes have not
  changed since it began. This was found by reading, and has no directed test.

**Cost.** A properly drained node that is started again shows `DRAINING` until the next scan.
