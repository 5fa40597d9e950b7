# The collector of ownerships across failovers (no bug found)

An independent tester (a model) suspected that `OwnershipCollector` frees a pair in use across a failover or a checkpoint. Its marks are not durable, but a successor
starts a new pass, and frees nothing before that has ended. `OwnershipLimitTest.keepsPairsThatAreAssignedDuringAPass` assigns pairs before and during
the sweep, with and without a failover through a checkpoint. The collector needed no change.
