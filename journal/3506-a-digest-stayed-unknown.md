# A block's digest stayed unknown after finalization

**Found by** the simulator, in one of 1,000 fresh seeds: `bin/keelfs-simulate --replay 520088`. It fails in the same way on 2fd22d31, and with the earlier `HealthyBlockFilter`, so [the faster scan](3502-a-sweep-and-a-scan-in-the-cache.md) is not its cause.

**How it showed.** A Go client appended to a block at feature version 4. After further faults the upgrade was finalized, and three minutes later the block still had no holder digest. Nothing was lost or copied.
Such a block's repair waits for every unreported node.

It was traced and fixed in [4052](4052-a-shorter-replica-that-did-not-exist.md).
