# Rack moves, paused drains, restored space and repair on two cores

All are from the project's own records.

| Item | State |
| --- | --- |
| K20: a rack's absence of 25 s causes copies | Unchanged. With three racks, a block that is written meanwhile can reach only two, and the rack rule promises a third. Avoiding the copy would break that rule or stop writes. `RepairProgressTest.movesOnlyTheBlocksThatWereWrittenDuringARacksAbsence` checks that no other block is copied. |
| K35: an unreported node pauses decommissions | Open. The node may hold an excess replica, which would make the copy needless ([0510](0510-unavailable-volumes-and-unheard-nodes.md)), and P3 comes first. A failed volume no longer counts as such a node. `RepairProgressTest.decommissionsANodeWhileAnotherIsUnreported` is expected to fail. |
| K35: replicas newer than a restored backup keep their space | Open, and not attempted. Restoring a newer backup needs them, so only an operator can give them up, and there is no such command. `RestoreAppendedTest.deletesTheNewerReplicasOfADeletedFile` is expected to fail. |
| K21: late repair on two cores | Open, and not attempted. It depends on the processors' speed, so it has no deterministic test. |
