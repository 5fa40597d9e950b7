# Design journal

Each entry describes the code at the time of its commit. The [manual](../README.md#documentation) describes the present, and the
[known issues](../docs/reference/known-issues.md) say what is still open. [Bugs](bugs.md) have an index of their own.

## Design decisions

Each gives the problem, the options with their numbers, and the choice. Those from 1500 on are of release 0.4.0, and those from 2600 on of 0.5.0.

- [0001](0001-one-runtime-interface.md) One runtime interface for production and simulation
- [0002](0002-flat-tables-and-undo-log-snapshots.md) Flat tables, undo-log snapshots and content-addressed chunks
- [0003](0003-reading-against-mapping-the-checkpoint.md) Reading against mapping the checkpoint
- [0004](0004-aot-cache.md) The JVM's AOT cache
- [0005](0005-checkpoint-layers.md) Checkpoint layers instead of a long replay
- [0006](0006-warming-the-standby.md) Compiling the call path on a standby
- [0010](0010-journal-protocol.md) The journal protocol
- [0011](0011-empty-and-old-disks.md) Empty and old journal disks
- [0012](0012-torn-tails-and-damage.md) Torn tails and damaged records
- [0013](0013-checkpoints-on-journal-nodes.md) Checkpoints on the journal nodes
- [0014](0014-backup-and-restore.md) Backup and restore
- [0020](0020-inode-rows-and-indexes.md) Inode rows, one hash index and a treap
- [0021](0021-retried-calls.md) Retried calls
- [0022](0022-streams-across-overwrite.md) A stream that is open while its file is overwritten
- [0023](0023-concurrent-reads.md) Reads on the network threads
- [0024](0024-whole-system-simulator.md) The whole-system simulator, and what it found
- [0025](0025-single-calls.md) Every call, from one client
- [0030](0030-store-reports-derive-verdicts.md) Store what was reported, and derive the verdict
- [0031](0031-absence-clock.md) Timing absences
- [0032](0032-rollback-and-incarnations.md) Detecting a rollback, and never issuing an id twice
- [0033](0033-report-phase.md) Applying 280 million replicas
- [0034](0034-scenarios-and-their-protections.md) The three scenarios, with and without their protections
- [0040](0040-orders-dialled-by-the-active.md) Orders on their own connection, dialled by the active server
- [0041](0041-repair-gate-evidence.md) What the repair gate remembers
- [0042](0042-census-and-scheduler.md) Finding and scheduling repair work
- [0043](0043-block-recovery-without-a-primary.md) Block recovery without a primary node
- [0050](0050-one-file-per-replica.md) One file per replica, with two header slots
- [0051](0051-blocking-data-path.md) A blocking data path, one thread per connection
- [0052](0052-sync-policy.md) Sync at hsync and close, not at every packet
- [0053](0053-small-storage-process.md) A storage node in 90 MB
- [0060](0060-hadoop-rpc-front-end.md) The Hadoop RPC front end
- [0061](0061-operator-calls-and-status.md) Operator calls and status
- [0062](0062-client-configuration.md) The generated client configuration
- [0063](0063-a-thousand-real-storage-nodes.md) A thousand real storage nodes on separate machines
- [0070](0070-simulation-kit.md) The simulation kit
- [0071](0071-benchmark-harness.md) The benchmark harness
- [0080](0080-black-box-test-design.md) A black-box test that judges orders by the disks
- [0081](0081-compatibility-tests.md) Apache HDFS as the oracle
- [0100](0100-overlapping-the-restart.md) Overlapping the phases of a cold restart
- [0101](0101-heartbeats-in-the-report-storm.md) Heartbeats in the report storm
- [0110](0110-witnesses.md) Witnesses instead of the admission timeout
- [0111](0111-call-ids-that-wrap.md) Call ids that wrap
- [0112](0112-biased-simulation.md) Aiming the simulator, and what it then found
- [0120](0120-small-block-repair.md) Repairing small blocks within the stated time
- [0121](0121-repair-bandwidth.md) Why repair sometimes missed its bandwidth
- [0140](0140-warm-up-on-a-scratch-state.md) Warming a standby on a scratch state
- [0141](0141-the-failover-timeline.md) What else was inside a failover
- [0150](0150-the-tail-at-peak-load.md) The tail at 40,000 operations a second
- [0151](0151-reads-and-the-commit-gate.md) Reads and the commit gate
- [0152](0152-lease-and-apply-thread-compared.md) A leader lease, and reads on the apply thread
- [0153](0153-the-scheduler-and-pinned-threads.md) Throughput, the scheduler and pinned threads
- [0154](0154-pacing-checkpoints.md) Pacing checkpoints
- [0160](0160-reads-and-closes-that-failed.md) Reads and closes that failed, and two leaks
- [0161](0161-small-files-and-scaling.md) Small files, and reads that did not grow with the nodes
- [0162](0162-storage-heap-drift.md) The storage node's heap never shrank
- [0170](0170-streams-that-ask-again.md) Streams that ask for locations again
- [0200](0200-the-compile-queue.md) A restart that waited for the JIT compiler's lock
- [0201](0201-a-barrier-before-repair.md) A barrier before a new active repairs
- [0210](0210-stalled-threads-and-stricter-checks.md) Stalled threads, and stricter checks
- [0230](0230-what-limits-the-tail.md) What limits the tail between 117,000 and 400,000 calls a second
- [0231](0231-repair-and-large-deletes-under-load.md) The start of a repair, and a large delete, under load
- [0240](0240-placeholders-for-unreported-blocks.md) Placeholders for unreported blocks
- [0241](0241-tokens-and-clock-jumps.md) Block tokens after a clock jump
- [0242](0242-connections-between-members.md) Small files: connections between members, and the roofline
- [0300](0300-blocks-appended-after-a-backup.md) Blocks that were appended to after a backup
- [0301](0301-flushes-in-a-long-safe-mode.md) Flushes in a long safe mode
- [0310](0310-nodes-that-lack-their-vote.md) Nodes that lack their vote
- [0311](0311-receiving-small-copies.md) Receiving small copies
- [0400](0400-location-replies.md) Location replies
- [0401](0401-cheap-large-opens.md) Cheap opens of large files
- [0402](0402-namespace-formats-of-version-2.md) Namespace formats of feature version 2
- [0410](0410-service-states-and-open-blocks.md) Service states and open blocks
- [0411](0411-replica-state-off-the-heap.md) Replica state off the heap
- [0412](0412-needless-copies-and-small-blocks.md) Needless copies, and the stated time of small blocks
- [0413](0413-balancer.md) The balancer
- [0420](0420-duplicate-identities-and-stale-verdicts.md) Duplicate identities, and verdicts that were never revisited
- [0421](0421-hung-and-full-volumes.md) Hung and full volumes
- [0422](0422-compact-full-reports.md) Full reports as slots and group digests
- [0423](0423-cold-scan.md) A cold scan of 311,000 replicas
- [0425](0425-writes-near-capacity.md) Writes near capacity
- [0426](0426-trash-age-acl-shares-and-group-failures.md) Trash age, ACL shares and group failures
- [0430](0430-clients-that-end-a-write-differently.md) Clients that end or repair a write differently
- [0431](0431-suspicion-and-probes.md) Probes and suspicion
- [0432](0432-client-settings-for-dead-machines.md) Client settings for a dead machine, and what they cost
- [0433](0433-rolling-restarts-and-writers.md) Rolling restarts and long-lived writers
- [0435](0435-recoveries-that-drop-the-wrong-member.md) Recoveries that never end, or drop the wrong member
- [0440](0440-routers.md) Hiding a metadata server's failure from every client
- [0441](0441-hung-storage-processes.md) Killing a hung storage process
- [0442](0442-cpu-per-routed-call.md) Processor time of a routed call
- [0451](0451-handing-over.md) Handing over to a standby that does better
- [0452](0452-undo.md) Undoing uncommitted records
- [0453](0453-copies-of-nodes.md) Copies of journal nodes and metadata servers
- [0454](0454-standby-starts-and-a-lost-journal-node.md) The tail while a standby starts, and without a journal node
- [0460](0460-feature-and-wire-versions.md) Feature and wire versions
- [0461](0461-a-cold-restart-is-processor-bound.md) A cold restart that is bound by the processors
- [0462](0462-starts-that-need-an-operator.md) Starts that need an operator
- [0470](0470-the-outage-matrix.md) The outage matrix
- [0490](0490-fair-queues-and-backpressure.md) Fair queues and backpressure
- [0491](0491-http-gateway.md) The HTTP gateway
- [0492](0492-file-audit-log.md) The file audit log
- [0510](0510-unavailable-volumes-and-unheard-nodes.md) Unavailable volumes, unheard nodes, and tests on 0.1.0
- [0530](0530-holding-in-partitions-and-failover-timelines.md) Holding calls in partitions, and where a failover's time goes
- [0540](0540-rust-clients-and-failing-storage-nodes.md) Rust clients and failing storage nodes
- [0541](0541-read-timeouts.md) Read timeouts for dead racks and cold nodes
- [0570](0570-where-a-restart-spends-its-processors.md) Where a restart spends its processors
- [0580](0580-the-cost-of-a-call.md) The cost of a call
- [1500](1500-version-cut.md) Run only at feature version 3 or later
- [1510](1510-sealed-blocks.md) Sealed blocks
- [1511](1511-appends-keep-their-stamp.md) Go and Rust still append under the old stamp
- [1530](1530-a-restore-seals-every-block.md) A restore seals every block
- [1531](1531-sealing-a-block-that-was-open-at-the-backup.md) Sealing a block that was open at the backup
- [1550](1550-recovery-waits-for-busy-members.md) Recovery waits for a busy member
- [1551](1551-one-rule-for-an-open-blocks-length.md) One rule for an open block's length
- [1552](1552-salvage-of-a-verified-prefix.md) `declare-lost --blocks` keeps the verified prefix
- [1570](1570-spark-skips-a-file.md) Spark skipped a file whose block was unreported
- [1571](1571-client-profiles-and-ports.md) A client declares itself by its port
- [1572](1572-journaled-partial-opens.md) Partial opens are journaled
- [1590](1590-a-request-is-bound-to-one-router.md) A client's equal requests are bound to one router
- [1591](1591-a-go-call-belongs-to-its-connection.md) A Go call is identified by its connection
- [1592](1592-arrival-positions.md) A router states how old an attempt can be
- [1593](1593-trash-name-in-the-rename.md) The record of `-expunge`'s rename holds the protected name
- [1594](1594-retry-of-a-writer-that-lost-its-block.md) The retry of a pipeline call whose writer has lost its block
- [1610](1610-held-directories.md) Nodes hold their directories by descriptor
- [1611](1611-change-ancestry.md) A rollback is detected by the ancestry of changes
- [1612](1612-server-without-watermark.md) A server without its watermark needs every node, a live writer or a waiver
- [1630](1630-gateway-module.md) The gateway's module, and its hook into Hadoop's client
- [1631](1631-failed-http-changes.md) A failed HTTP change gets an error
- [1632](1632-entity-tags.md) The entity tag is a hash of the block list
- [1633](1633-webhdfs-specification.md) The gateway against WebHDFS's specification and HDFS 3.5.0
- [1634](1634-gateway-readiness.md) When a gateway is ready
- [1650](1650-audit-queue-in-shared-memory.md) The audit queue is in shared memory
- [1651](1651-name-service-proves-only-membership.md) The name service proves only memberships
- [1652](1652-drain-restarts-with-the-return.md) A drain restarts with the return of a lost volume
- [1653](1653-ready-means-serving.md) Ready means serving
- [1654](1654-operator-files.md) A line means what was typed, or is refused
- [1900](1900-reports-by-slot-range.md) Applying reports by slot range
- [1920](1920-cold-code-in-a-restart.md) Cold code in a restart
- [1921](1921-a-spare-process.md) A spare process for the metadata server
- [1942](1942-teardown-process.md) Closing a killed server's sockets before its memory is freed
- [1943](1943-promoting-warm-code.md) What a first promotion still compiled
- [1960](1960-early-acks.md) Early acks for writers that mark their flushes
- [1961](1961-java-window-and-plugin.md) Java: a deep window, and a plugin that marks flushes
- [1962](1962-write-cpu-and-verified-reads.md) The CPU time of writes, and verified reads
- [1980](1980-membership-through-the-log.md) Membership through the log
- [1981](1981-ordered-process-ids.md) Ordered process ids
- [2000](2000-sasl-in-the-router.md) SASL ends in the router
- [2001](2001-delegation-tokens.md) A delegation token is a row of two times
- [2020](2020-mutual-tls-between-nodes.md) Mutual TLS between nodes
- [2021](2021-data-port-encryption.md) Encrypting the data port
- [2022](2022-rotating-the-secret.md) Rotating the secret
- [2040](2040-s3-objects.md) Objects on the namespace
- [2060](2060-opens-are-journaled-in-safe-mode.md) Partial opens are journaled in safe mode
- [2061](2061-checkpoints-in-proportion-to-the-changes.md) Checkpoints in proportion to the changes
- [2062](2062-waiting-at-boot.md) A booting process waits
- [2300](2300-profile-of-a-fault.md) The profile of a fault
- [2320](2320-building-the-dataset-without-records.md) Building the dataset without edit records
- [2321](2321-any-number-of-sweeps.md) Any number of range sweeps
- [2341](2341-changes-pass-queued-queries.md) Changes pass queued queries
- [2342](2342-the-cost-of-a-call-and-bounded-tables.md) The cost of a call, and the bounded tables
- [2360](2360-replica-bounds.md) A journaled bound on each block's replicas
- [2361](2361-passes-over-all-nodes.md) Returning racks caused a pass over all nodes for each volume
- [2380](2380-readers-see-bytes-that-every-member-has-synced.md) Readers see only bytes that every member has synced
- [2381](2381-dead-first-member.md) A dead first member: a safe default window, and a socket that probes
- [2382](2382-thousands-of-streams.md) Thousands of streams on one node
- [2400](2400-directory-snapshots.md) Snapshots of directories
- [2420](2420-the-change-feed.md) The change feed records on demand, and numbers its own events
- [2421](2421-snapshot-schedules.md) Snapshot schedules count snapshots, not their age
- [2440](2440-s3-directory-keys.md) No S3 delete makes a key appear
- [2441](2441-compaction.md) Compaction waits for HDFS readers
- [2442](2442-encrypted-s3-secrets.md) The secrets of access keys are encrypted
- [2461](2461-reloading-settings.md) Reloading settings
- [2600](2600-a-restart-is-bound-by-the-disk-and-the-compilers.md) A restart is bound by the disk and the compilers
- [2620](2620-spreading-the-barriers-heartbeats.md) Spreading the barrier's heartbeats
- [2621](2621-what-a-first-promotion-waits-for.md) What a first promotion waits for
- [2622](2622-lost-nodes-return-in-turn.md) Lost nodes return in turn
- [2640](2640-removed-nodes-of-a-bound.md) A replica bound names the nodes that it may exclude
- [2641](2641-exemptions-of-the-bound-check.md) The exemptions of the replica bound's check
- [2660](2660-the-default-java-window.md) The default Java window stays at 384 KiB
- [2661](2661-the-cost-of-a-sync.md) The cost of a sync, and a bug of the padding
- [2662](2662-heartbeats-behind-thousands-of-streams.md) Heartbeats behind thousands of streams
- [2681](2681-ending-a-watch.md) Who may start a watch, and how it ends
- [2684](2684-two-calls-for-a-small-upload.md) A small S3 upload takes two calls instead of five
- [3000](3000-holder-digests.md) A digest of each block's holders replaces the replica bound
- [3001](3001-the-check-of-repair.md) The simulator's check of repair
- [3050](3050-run-only-at-feature-version-4.md) Run only at feature version 4 or later
- [3101](3101-how-to-recognize-a-superseded-directory.md) How to recognize a superseded directory
- [3223](3223-one-identity-for-contents.md) One identity for a file's contents
- [3350](3350-work-is-charged-by-rows.md) Work is charged by row accesses
- [3501](3501-less-work-for-the-compilers.md) Less work for the compilers
- [3502](3502-a-sweep-and-a-scan-in-the-cache.md) A sweep and a scan in the processor's cache
- [3505](3505-the-oldest-change-first.md) The oldest change first

## Measurements and reviews

- [0015](0015-checking-the-journal.md) Checking the journal's checkers
- [0072](0072-baseline-and-gains.md) The baseline commit, and what each change gained
- [0082](0082-black-box-runs-on-separate-machines.md) Black-box runs on separate machines
- [0090](0090-code-review.md) A review of the durability-critical code
- [0122](0122-removing-the-protections.md) The scenarios with their protections removed, again
- [0130](0130-black-box-checks-and-runs.md) The second black-box check
- [0171](0171-second-code-review.md) Second code review
- [0180](0180-comparison-with-hdfs-and-growth.md) The comparison with HDFS, and growth
- [0202](0202-final-figures.md) The figures of commit 5b80c52
- [0220](0220-black-box-check-with-synchronized-clocks.md) The black-box check with synchronized clocks
- [0250](0250-thousand-storage-nodes-repeated.md) A thousand real storage nodes, repeated
- [0302](0302-figures-against-the-baseline-and-hdfs.md) Figures against the baseline and HDFS
- [0320](0320-black-box-check-of-the-runbooks.md) The black-box check of the runbooks, and of the final code
- [0330](0330-review-of-the-operator-paths.md) A review of the operator's paths
- [0424](0424-storage-measurements-of-0.1.md) The storage measurements of version 0.1
- [0471](0471-the-figures-of-0.1.0.md) The figures published with 0.1.0, and what was wrong with them
- [0472](0472-returning-racks-and-outage-comparisons.md) Returning racks, and outages against 0.1.0 and HDFS
- [0480](0480-black-box-check-with-three-clients.md) The black-box check with Java, Go and Rust clients
- [0494](0494-figures-of-the-outage-matrix.md) Figures of the outage matrix
- [0500](0500-review-of-tests-and-seams.md) Review of changed tests, and of the seams between parallel changes
- [0501](0501-review-of-the-last-changes.md) Review of the last changes
- [0520](0520-black-box-check-of-the-final-code.md) The black-box check of the final code
- [0542](0542-streaming-and-hflush.md) Streaming writes and hflush against HDFS
- [0550](0550-storage-faults-on-separate-machines.md) Storage faults on separate machines, beside HDFS
- [0560](0560-full-scale-on-separate-machines.md) Full scale on separate machines
- [0571](0571-full-scale-outages-against-0.1.0.md) Full-scale outages against 0.1.0
- [0590](0590-shared-cluster-features-in-use.md) The shared-cluster features in use
- [0649](0649-simulated-writers.md) Why the simulator missed the losses of 0630 to 0646
- [0746](0746-simulator-missed-duplicates.md) Why the simulator missed 0730, 0732 and 0733
- [0890](0890-review-of-changed-tests.md) Review of the tests that the fixes changed
- [1004](1004-black-box-blind-spots.md) The black-box checker's blind spots
- [1009](1009-black-box-missed-duplicates.md) Why the black-box test missed the losses of feature version 2
- [1012](1012-fresh-seeds.md) Fresh simulator seeds
- [1039](1039-ownership-collector-and-failovers.md) The collector of ownerships across failovers (no bug found)
- [1120](1120-review-of-the-simulated-clients.md) Checks that had fallen behind the fixes
- [1138](1138-review-of-formats.md) Review of the formats before finalization
- [1261](1261-cost-of-the-fixes.md) What the fixes cost against 4a24d60
- [1381](1381-leftovers-without-a-test.md) Open cases that had no test or no known issue
- [1402](1402-full-scale-with-two-minutes-of-orders.md) Full-scale restarts and failovers, with two minutes of orders
- [1670](1670-cost-of-feature-version-4.md) What feature version 4 costs at 2 million blocks
- [1721](1721-review-of-the-rollback-and-watermark-tests.md) Review of the tests that changed with ancestry and lost watermarks
- [1820](1820-reproductions.md) The reproduction scripts on 0.4.0
- [1830](1830-real-clients-through-failovers-and-finalization.md) Real clients through failovers, partitions and finalization
- [2080](2080-full-scale-against-version-3.md) Feature version 4 against version 3 at full scale
- [2301](2301-where-the-time-goes-on-separate-machines.md) Where the time goes on separate machines
- [2302](2302-hard-cases-on-separate-machines.md) Hard cases on separate machines
- [2322](2322-restarts-at-full-scale.md) Where restarts at full scale lose their time
- [2340](2340-where-a-failover-spends-its-time.md) Where a failover spends its time after the promotion
- [2443](2443-s3-acceptance-and-speed.md) S3 against real clients, faults and SeaweedFS
- [2463](2463-the-spares-sweep-is-not-compiled.md) A spare process sweeps with half-compiled code
- [2550](2550-reproductions-after-the-rewrites.md) The reproduction scripts after the rewrites
- [2560](2560-speculation-in-a-restart.md) Speculation in a restart
- [2561](2561-late-rack-with-the-replica-bound.md) A late rack with the replica bound
- [2570](2570-full-scale-against-the-released-version-3.md) Commit 1559b490 against the released version 3 at full scale
- [2580](2580-retest-of-the-last-fixes.md) The last fixes under a second test
- [2642](2642-the-untraced-copies.md) The untraced copies, and a copy whose volume timed out
- [2683](2683-where-snapshots-spend-their-time.md) Where snapshots spend their time
- [2700](2700-the-growth-target.md) The growth target: 300 million blocks
- [2701](2701-outages-against-hdfs.md) Outages against HDFS at 10 million blocks
- [2702](2702-scenarios-and-calls-at-full-scale.md) The scenarios and the call rate at 95 million blocks
- [2720](2720-power-loss-and-a-failure-domain.md) A site's power loss and a dead failure domain in the outage matrix
- [2721](2721-secure-mode-at-full-scale.md) Secure mode at full scale
- [2722](2722-many-failovers-on-an-overloaded-host.md) Many failovers in a row, on an overloaded host
- [2770](2770-reproductions-and-guides.md) The reproduction scripts and the guides, once more
- [2780](2780-final-figures-at-full-scale.md) Commit 9b803cfb against the released version 3 at full scale
- [2790](2790-the-final-check.md) The final check of feature version 4
- [3400](3400-what-the-first-fixes-cost.md) What the first fixes cost
- [3500](3500-where-a-restart-spends-its-time.md) Where a restart spends its time, before and after
- [3540](3540-questions-for-separate-machines.md) Questions for separate machines
- [3570](3570-the-order-rate-of-a-rack.md) What the repair of a rack of small blocks waits for
- [3572](3572-overload-at-full-scale.md) Scenarios and overload at 95 million blocks
- [3541](3541-a-racks-loss-and-a-sites-power-at-full-size.md) A rack's loss and a site's power loss at full size
- [3542](3542-overload-on-separate-machines.md) Overload on separate machines
- [3543](3543-the-speed-ups-on-separate-machines.md) The speed-ups on separate machines
- [3590](3590-the-speed-ups-at-full-scale.md) Commit ad9adea6 against the previous release at full scale
- [4204](4204-the-untraced-failures.md) The untraced failures
- [4400](4400-what-the-later-fixes-cost.md) What the later fixes cost
- [4401](4401-scenarios-after-the-later-fixes.md) The scenarios at full scale after the later fixes
