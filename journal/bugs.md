# Bug entries

Each entry says who found a bug, its cause, its fix and its test. "Open" in a title was true when it was written; the
[known issues](../docs/reference/known-issues.md) are current. A label such as K8 or `journal/stale-safe-mode-leave` names a bug report or its
reproduction script. Those are not in this repository. [Design decisions](README.md) are listed separately.

- [0211](0211-a-stale-report-in-an-election.md) A stale report in an election
- [0212](0212-a-handover-that-loses-its-election.md) A handover that loses its election
- [0450](0450-three-election-bugs.md) Three election bugs with an old disk
- [0493](0493-findings-of-the-last-checks.md) Findings of the last checks
- [0600](0600-foreign-journal-disk.md) A journal disk of an earlier format replaced the log
- [0601](0601-foreign-server-directory.md) A standby's directory of an earlier format stopped the journal
- [0602](0602-return-to-original-journal.md) Returning to the original journal stopped it
- [0603](0603-foreign-volume.md) A reused disk served another file system's bytes
- [0604](0604-new-namespace-without-nodes.md) A newly formatted namespace acknowledged changes
- [0605](0605-survivor-backup.md) No backup could be made of a surviving journal disk
- [0606](0606-backup-lacks-last-second.md) A backup without a server lacked the last second
- [0607](0607-second-restore.md) A second restore silently lost appended blocks
- [0608](0608-file-ids-after-restore.md) A restore issued file ids again
- [0609](0609-rebuilt-watermark.md) A rebuilt watermark blocked every election
- [0610](0610-journal-bad-sector.md) One bad sector stopped a journal node
- [0611](0611-damaged-identity.md) A damaged identity file stopped a metadata server
- [0612](0612-large-segments.md) A large segment size blocked every restart
- [0613](0613-journal-page-cache.md) A restart trusted bytes that a failed sync had left in the page cache
- [0614](0614-checkpoint-deleted-during-load.md) Journal nodes deleted the checkpoint that a standby was loading
- [0615](0615-copies-of-nodes.md) A copy of a node is admitted beside its original
- [0616](0616-damaged-tail-and-old-watermark.md) A damaged last record and a server's old disk lost a change
- [0617](0617-full-server-disk.md) Full disks on the servers hid that no journal node could stop
- [0618](0618-starved-election.md) A server with a full disk starved the other's elections
- [0619](0619-snapshot-memory.md) An open snapshot exhausted the heap
- [0620](0620-backup-trusts-stale-watermarks.md) A backup contained a record that a later epoch had discarded
- [0621](0621-empty-nodes-discard-watermarks.md) Empty journal nodes made the servers discard their watermarks
- [0622](0622-lagging-survivor-backup.md) A backup of a lagging node lacked acknowledged changes without an error
- [0623](0623-failing-standby-disk.md) A standby whose disk failed every write was reported healthy
- [0624](0624-backup-with-one-empty-node.md) A survivor's backup needed every journal process
- [0625](0625-hung-directory-timeout.md) A hung directory was reported after 40 election timeouts, not 10 s
- [0626](0626-one-foreign-peer.md) A node of an unfinalized cluster took one foreign peer's id
- [0630](0630-fenced-stream-resumes.md) A fenced stream resumed its successor's block
- [0631](0631-fenced-stream-without-block.md) A fenced stream without a block took its successor's
- [0632](0632-late-append-setup.md) A late Go setup made every replica stale
- [0633](0633-recovery-discards-synced-block.md) Recovery took a corrupt replica for an empty one
- [0634](0634-restore-empties-open-file.md) A restore emptied a file that was open at the backup
- [0635](0635-old-disk-closes-append.md) Recovery trusted an old disk after a Go append
- [0636](0636-rust-unwritten-length.md) Rust recorded a length that no replica had
- [0637](0637-fsync-of-previous-block.md) `fsync` recorded the previous block's length
- [0638](0638-recovery-orders-in-safe-mode.md) Recovery sent orders in safe mode
- [0639](0639-leases-in-journal-outage.md) Leases expired while the journal had no majority
- [0640](0640-empty-append-copies.md) An empty append copied an unreported replica
- [0641](0641-hung-disk-blocks-recovery.md) A hung disk blocked recovery and truncate for two minutes
- [0642](0642-unwritten-block-waits.md) Recovery of an unwritten block waited for a dead member
- [0643](0643-append-after-setrep.md) Append and truncate failed after a raise of the replication
- [0644](0644-rust-refused-setup.md) Rust committed a stamp that no replica had
- [0645](0645-go-write-after-error.md) Go closed a block at a length that no replica had
- [0646](0646-go-drops-finished-block.md) Go dropped its finished block after a refused `addBlock`
- [0647](0647-go-append-with-dead-holder.md) Go appends failed while one holder was down
- [0648](0648-old-disk-shortens-read-of-append.md) An old disk shortened the read of a Go append
- [0660](0660-durable-hflush.md) `hflush` saves its bytes
- [0661](0661-minimum-size-of-new-pipelines.md) The minimum size of a new pipeline
- [0662](0662-cached-bytes-after-failed-writeback.md) Cached replica bytes after a failed writeback
- [0663](0663-append-on-a-corrupt-replica.md) An append on a corrupt replica
- [0664](0664-corruption-in-open-blocks.md) Corruption in open blocks
- [0665](0665-idle-streams-and-failed-volumes.md) Idle streams and failed volumes
- [0666](0666-write-tokens-permit-no-read.md) Write tokens permit no read
- [0667](0667-short-reads-from-a-returned-volume.md) Short reads from a returned volume
- [0668](0668-length-of-an-open-block-after-restarts.md) The length of an open block after restarts
- [0669](0669-unacknowledged-bytes-stay-invisible.md) Unacknowledged bytes stay invisible
- [0670](0670-checksums-of-verified-replicas.md) Checksums of verified replicas
- [0671](0671-memory-for-large-packets.md) Memory for large packets
- [0672](0672-large-flushes-of-hbase.md) Large flushes of HBase's log
- [0673](0673-inodes-in-the-volume-trash.md) Inodes in the volume trash
- [0674](0674-opens-with-a-dead-member.md) Opens with a dead member
- [0675](0675-opens-with-slow-members.md) Opens with slow members
- [0676](0676-descriptors-deletes-and-long-moves.md) Descriptors, repeated deletes and long moves
- [0677](0677-second-rolling-restart.md) A writer in a second rolling restart
- [0678](0678-replica-trash-and-a-slow-clock.md) The replica trash and a slow clock
- [0679](0679-tokens-and-corrected-clocks.md) Block tokens and corrected clocks
- [0690](0690-pending-deletions.md) A replica whose deletion is ordered does not count
- [0691](0691-declared-loss-ends.md) A declared loss ends when the block returns
- [0692](0692-maintenance-wait-and-deletions.md) `maintenance wait` counts no replica that may be deleted
- [0693](0693-short-pipelines.md) An open block below its replication is degraded
- [0694](0694-wait-healthy-scans.md) `wait-healthy` scans the blocks anew
- [0695](0695-standby-majority.md) A standby needs a journal majority of its own
- [0696](0696-router-probe.md) `wait-healthy` and `failover` call the routers
- [0697](0697-journal-lag.md) `wait-healthy` waits for a lagging journal node
- [0698](0698-stalled-journal-disk.md) A hung journal disk is visible
- [0699](0699-emptied-members-and-report-counts.md) Emptied members of open blocks, and the counts of `dfsadmin -report`
- [0700](0700-fsck-after-restore.md) `fsck` counts the extended replicas of a restored open block
- [0701](0701-committed-status.md) The status shows only committed records, and the balancer keeps its count
- [0702](0702-running-copies.md) A successor learns of running copies
- [0703](0703-syncing-copies.md) A planned failover repeats no copy that is being synced
- [0704](0704-unreported-copies.md) A successor waits for a node that may hold its predecessor's copy
- [0705](0705-barrier-at-promotion.md) The barrier is requested at the promotion
- [0706](0706-rack-return-after-failover.md) The hold for a returning rack outlasts a failover
- [0707](0707-restored-target.md) Restoring a lowered target copies no unreported replica
- [0708](0708-injected-replicas.md) The benchmark caused copies of its own
- [0730](0730-go-client-id-collision.md) A Go client's change was taken for another client's retry
- [0731](0731-retry-cache-limits.md) Eviction and call id wrap (K6)
- [0732](0732-answered-call-runs-again.md) An answered `delete` ran again
- [0733](0733-refused-call-runs-later.md) A `delete` that safe mode refused ran later
- [0734](0734-expunge-ignores-retention.md) `-expunge` deleted new trash
- [0735](0735-trash-ages-during-outage.md) The trash aged during an outage
- [0736](0736-trash-age-and-permissions.md) Access times, permissions and large trashes (K11)
- [0737](0737-stale-safe-mode-leave.md) A repeated `setSafeMode` ended a later safe mode
- [0738](0738-replayed-leave.md) A replayed leave skipped the next safe mode
- [0739](0739-leave-skips-standby.md) A leave did nothing for a waiting standby
- [0740](0740-hedged-call-runs-twice.md) Hadoop 3.3's hedged copies both ran
- [0741](0741-append-retry.md) The retry of a committed `append` failed
- [0742](0742-router-stop-loses-rust-calls.md) A router's stop lost Rust calls
- [0743](0743-killed-or-hung-router.md) A killed or hung router stops Go and Rust (K26)
- [0744](0744-slow-calls-without-retries.md) Slow calls of clients that retry nothing (K27)
- [0745](0745-old-server-refuses-retry.md) Release 0.1.0 refused the retry of a routed call (K30)
- [0747](0747-go-third-address.md) Go never reached a third address
- [0748](0748-rolling-router-restart.md) Restarting the routers in turn failed Go calls
- [0749](0749-failover-to-old-server.md) A failover to release 0.1.0 failed Rust changes
- [0760](0760-acl-removal-widens-mask.md) Removing an absent ACL entry widened the mask
- [0761](0761-gateway-aborted-upload.md) An aborted upload replaced a newer version
- [0762](0762-gateway-reads-hang-in-safe-mode.md) Waiting changes took all of the gateway's threads
- [0763](0763-gateway-temporary-file-after-rename.md) A temporary file outlived its upload
- [0764](0764-gateway-append-leaks-lease.md) A failed append kept its lease
- [0765](0765-gateway-hides-write-error.md) The gateway hid the error of a failed upload
- [0766](0766-gateway-heap-and-block-lists.md) Downloads of a very large file exhausted the gateway's heap
- [0767](0767-malformed-utf-8-in-requests.md) Different malformed names reached one file
- [0768](0768-shell-without-its-locale.md) `keelfs fs` garbled names without an installed locale
- [0769](0769-audit-log-on-a-full-disk.md) The audit log lost entries silently on a full disk
- [0770](0770-audit-log-omits-denials.md) The audit log omitted some denials
- [0771](0771-groups-after-a-failover.md) A revoked group returned after a failover
- [0772](0772-qualified-user-names.md) `alice@DOMAIN` was not `alice`
- [0773](0773-brace-lists-in-paths.md) A brace list in `storage.volumes` was misread
- [0774](0774-gateway-cancels-changes-with-a-body.md) A waiting append ran after its client had disconnected
- [0775](0775-open-file-delays-other-downloads.md) Downloads of one open file delayed all others
- [0776](0776-queued-upload-timed-out.md) A queued upload failed after two minutes
- [0777](0777-dead-router-hid-the-gateways-refusal.md) With a router down, the gateway did not pass on safe mode's refusal
- [0778](0778-short-owner-before-finalization.md) A short owner locked its user out on an older server
- [0779](0779-router-probe-with-a-domain-account.md) `wait-healthy` crashed for a login name with `@`
- [0780](0780-stream-continues-in-unflushed-replacement.md) A stream continues in an unflushed replacement
- [0781](0781-go-and-rust-miss-flushed-bytes.md) Go and Rust miss the flushed bytes of an open file
- [0782](0782-go-and-rust-read-replacement-with-old-length.md) Go and Rust read a replacement with the old length
- [0783](0783-streams-with-a-short-prefetch.md) Streams with a short prefetch size mix two files (K1)
- [0784](0784-ranges-of-640-mib.md) Ranges of a multiple of 640 MiB pass for streams (K10)
- [0785](0785-hbase-excludes-recovered-nodes.md) HBase aborts after separate short pauses
- [0786](0786-rust-cannot-read-crc32.md) Rust cannot read a file written with CRC32
- [0787](0787-block-beyond-the-block-size.md) An HBase log beyond its block size cannot be closed
- [0788](0788-ranges-after-an-overwrite.md) After an overwrite, a prefix lists every block
- [0789](0789-java-client-with-an-ambiguous-id.md) One Java client in 16 gets Rust's refusals
- [0790](0790-second-stream-after-a-failover.md) A second stream continues in a replacement after a failover
- [0791](0791-rust-after-a-reconnect.md) After a reconnect, deltalake reads a truncated replacement
- [0800](0800-scanning-node-lost-after-restart.md) A restarted server declared a scanning node lost
- [0801](0801-maintenance-end-lost-scanning-rack.md) `maintenance end` declared a scanning rack lost
- [0802](0802-clock-jump-ended-maintenance.md) A clock jump ended a maintenance window
- [0803](0803-repair-never-left-failing-target.md) Repair never left a target whose copies all fail
- [0804](0804-vanished-replica-waited-for-maintenance.md) A vanished replica waited for an unrelated maintenance
- [0805](0805-failed-volume-after-restart.md) A server that started after a volume failed did not repair it
- [0806](0806-dead-disk-kept-rack-timeout.md) A disk that died in a power loss kept its rack's timeout
- [0807](0807-rack-maintenance-after-removal.md) A removed node blocked its rack's maintenance
- [0808](0808-balancer-with-few-racks.md) The balancer stopped early with fewer racks than replicas
- [0809](0809-stated-time-with-few-sources.md) The stated repair time ignored the sources
- [0810](0810-open-repair-items.md) Rack moves, paused drains, restored space and repair on two cores
- [0830](0830-remaining-entries-of-a-listing.md) The remaining entries of a listing
- [0831](0831-large-results-that-await-a-commit.md) Large results that await a commit
- [0832](0832-concat-in-a-deep-directory.md) `concat` in a deep directory
- [0833](0833-subtree-checks-share-the-apply-thread.md) Subtree checks share the apply thread
- [0834](0834-subtree-checks-under-changes.md) Subtree checks under changes
- [0835](0835-open-files-in-slices.md) Listing open files in slices
- [0836](0836-open-files-fit-in-the-heap.md) Open files fit in the heap
- [0837](0837-freeing-pairs-of-owner-and-group.md) Freeing pairs of owner and group
- [0838](0838-groups-that-an-outage-hides.md) Groups that an outage hides
- [0850](0850-unsynced-replica-stays-corrupt.md) An open replica stayed corrupt after a transient read error
- [0851](0851-missing-replicas-give-empty-read.md) Two members without their replica made an open block read as empty
- [0852](0852-idle-stream-without-a-pipeline.md) A stream without a pipeline kept its block from repair
- [0853](0853-every-append-verifies.md) An append on three corrupt members was not verified
- [0854](0854-fsync-without-an-answer.md) `fsync` recorded an unconfirmed length
- [0855](0855-empty-append-in-a-checkpoint.md) An empty append from a checkpoint caused a copy
- [0856](0856-length-queries-per-node.md) Queries to one hung node delayed every open file
- [0857](0857-unused-java-append-with-one-member.md) An unused Java append needed two members for a read
- [0858](0858-missing-file-is-no-unwritten-block.md) A missing replica file passed for an unwritten block
- [0859](0859-unreadable-header-is-no-short-replica.md) Recovery took a replica with an unreadable header for a short one
- [0860](0860-open-gaps-of-open-blocks.md) What remains open around open blocks
- [0861](0861-committed-stamp-without-a-replica.md) Recovery dropped a block whose stamp no member had
- [0862](0862-deleted-old-replica-shortens-read.md) A deleted replica from an old disk shortened a read
- [0870](0870-fences-hide-rollback.md) Fences in the start-up safe mode hid a rollback
- [0871](0871-padded-error-response.md) Hadoop rejected a padded error
- [0872](0872-hedged-copy-of-repeated-change.md) The hedged copy of a repeated `delete` ran
- [0880](0880-losses-that-a-standby-saw.md) A loss that a standby saw does not wait for an earlier absence
- [0881](0881-losses-that-an-active-server-saw.md) An active server keeps the history of losses
- [0882](0882-loss-of-a-draining-node.md) The shortfall of a draining node dates from its drain
- [0883](0883-node-without-volumes-at-a-failover.md) A node without a working volume holds no repair
- [0884](0884-refilled-directory-overflows-the-stack.md) Refilling a deleted directory halted both servers
- [0885](0885-concat-checks-ancestors-once.md) A concat checks its ancestors once
- [0886](0886-suspended-checks-expire.md) Suspended subtree checks expire
- [0887](0887-checkpoint-of-many-leases-causes-a-failover.md) A checkpoint of a million large leases causes a failover (traced later)
- [0900](0900-zeroed-journal-tail.md) A zeroed last record and a server's old disk lost a change
- [0901](0901-copy-of-a-paused-journal-node.md) The paused original of a journal node's copy formed a majority
- [0902](0902-backup-of-a-lone-lagging-node.md) The backup of a lone, lagging node lacked changes without an error
- [0903](0903-checkpoint-across-a-restore.md) A restored journal stored a checkpoint of the replaced history
- [0904](0904-chunks-of-aborted-uploads.md) Aborted checkpoint uploads kept their space
- [0905](0905-restore-epoch.md) A restore accepted an epoch that no segment name can hold
- [0906](0906-displaced-storage-node.md) A copy of a storage node hid the original's replicas
- [0907](0907-rollback-across-a-failover.md) A failover hid a short rollback
- [0908](0908-token-lag-across-a-restart.md) A restarted node refused tokens from before a clock correction
- [0909](0909-restored-block-with-one-replica.md) After a restore, a block kept one replica for ever
- [0910](0910-audit-without-a-majority.md) `admin audit` listed nothing without a journal majority
- [0911](0911-node-that-only-servers-reach.md) A lagging journal node without peers never caught up
- [0912](0912-expired-election-yields.md) A preferred server that could not win held up the others
- [0913](0913-model-of-a-damaged-tail.md) The model lacked the rule for a removed tail
- [0914](0914-displaced-node-regains-its-name.md) A displaced storage node never regained its name
- [0915](0915-restarts-evict-a-replaced-process.md) A restart loop made a server forget a replaced journal process
- [0916](0916-new-block-id-on-incomplete-reports.md) `restore-appended` made an unreported replica obsolete
- [0917](0917-revert-the-renaming-of-a-displaced-node.md) Renaming a displaced storage node was reverted
- [0918](0918-backup-after-a-damaged-tail.md) A backup lacked a change after a damaged tail
- [0919](0919-two-needless-refusals.md) Two needless refusals stay open
- [0930](0930-hedged-retries-and-failovers.md) Hadoop 3.3's hedging provider ran a change twice after a retry or a failover
- [0931](0931-evicted-marks.md) A retry ran again after its client's mark was evicted
- [0932](0932-expunge-with-default-interval.md) `-expunge` with Hadoop's defaults deleted every checkpoint
- [0933](0933-go-reads-an-empty-file.md) After a router's kill, Go read a file as empty
- [0934](0934-rust-or-java.md) One Rust connection in 16 got a short length
- [0935](0935-streams-with-a-short-prefetch.md) Streams with a short prefetch size: seeks, failovers and prefixes
- [0936](0936-gateway-retries.md) The gateway's two unreviewed changes to its retries
- [0937](0937-gateway-checksum-of-mixed-types.md) `GETFILECHECKSUM` of mixed checksum types gave status 500
- [0938](0938-calls-to-one-address.md) Slow calls to `hdfs://HOST:PORT/` failed (K27)
- [0939](0939-duplicate-workload.md) The simulator excused every refusal of unknown outcome
- [0940](0940-read-after-truncate-and-growth.md) Go and Rust read a prefix of a file that was truncated and rewritten
- [0941](0941-stream-adopts-an-empty-replacement.md) A stream took an empty replacement for its own file
- [0942](0942-hedged-copy-of-a-refused-call.md) The hedged copy of a refused `delete` ran
- [0960](0960-start-stamps-of-storage-processes.md) One member could not prove that it had missed no byte
- [0961](0961-two-old-disks.md) Two old disks shortened a read or a recovery
- [0962](0962-holders-outside-an-append.md) Holders outside an append outvoted its corrupt members
- [0963](0963-fsync-with-restarted-members.md) `fsync` recorded the previous block's length if the members had restarted
- [0964](0964-recovery-overtook-its-reports.md) Recovery closed a block before its replicas were reported
- [0965](0965-setup-after-a-dropped-block.md) A paused writer set up a block that recovery had dropped
- [0966](0966-open-replicas-of-a-failed-stream.md) The block of a failed stream was never repaired
- [0967](0967-returned-replicas-of-a-lost-append.md) An appended block stayed unreadable after its nodes had returned
- [0968](0968-open-blocks-in-operator-checks.md) `maintenance wait` and `fsck` misjudged open blocks on restarted nodes
- [0969](0969-go-reads-the-rest-of-a-chunk.md) Go read up to 511 unacknowledged bytes
- [0970](0970-tail-rewrite-fails-the-scan.md) One replica's failed rewrite took its volume out of service
- [0971](0971-go-appends-on-earlier-releases.md) A Go append left a holder out although its members did not verify
- [0972](0972-limits-that-clients-impose.md) Failures that only the clients can fix
- [0973](0973-java-open-does-not-ask-again.md) A Java open failed although the members had returned
- [0974](0974-start-stamps-after-a-restore-or-upgrade.md) Start stamps misled recovery after a restore, and stalled it after an upgrade
- [0975](0975-automatic-restore-removed.md) The automatic restore replaced acknowledged bytes
- [0976](0976-stamp-reused-after-a-declared-loss.md) Two appends share a stamp after a declared loss (open)
- [1000](1000-journaled-copy-targets.md) A successor continues a repair while another node is absent
- [1001](1001-raised-targets.md) Three faults in the witnessed count of a raised target
- [1002](1002-safe-to-stop.md) Two more cases in which "safe to stop" was false
- [1003](1003-balancer-moves-at-a-failover.md) `balancer status` counts the moves that were active at a failover
- [1005](1005-shortfalls-that-were-not-earlier.md) Later losses waited for an unrelated maintenance window
- [1006](1006-partitioned-rack.md) Repair never left a partitioned rack
- [1007](1007-unsynced-flushes.md) With unsynced flushes, a power loss left files open for ever
- [1008](1008-decommission-with-unusable-replicas.md) The only holder of a newer replica was decommissioned
- [1010](1010-two-cores-and-a-small-rack.md) Open: the black-box test on two cores, and repair beside a small rack
- [1011](1011-stale-copy-targets.md) Stale copy targets held later repairs
- [1030](1030-audit-entries-at-a-stop.md) A stopping server acknowledged changes without an audit entry
- [1031](1031-sticky-directory-under-mode-changes.md) Mode changes kept a sticky directory from being deleted
- [1032](1032-budget-of-suspended-checks.md) Suspended subtree checks have a budget
- [1033](1033-checkpoint-sections-are-streamed.md) A checkpoint of a million large leases caused a failover
- [1034](1034-denying-groups-are-looked-up.md) A first lookup during an outage ignored denying groups
- [1035](1035-reserves-of-shared-tables.md) A few users could fill the tables of ACLs and of ownerships
- [1036](1036-sorted-free-rows.md) Rows that were freed before finalization formed a chain
- [1037](1037-timeout-of-a-path-check.md) `fsck PATH` timed out on a large tree
- [1038](1038-oversized-blocks-and-quotas.md) A block beyond its block size exceeds a space quota (open)
- [1040](1040-upload-location-changes-the-user.md) The location of an upload changed its user
- [1041](1041-status-of-an-open-file-over-http.md) fsspec missed the synced bytes of an open file
- [1042](1042-listing-mixes-two-directories.md) One HTTP listing mixed two directories
- [1043](1043-trash-home-is-private.md) A removal through WebHDFS made a private file readable
- [1044](1044-refused-upload-leaves-directories.md) An upload with an invalid name left its parent directories
- [1046](1046-missing-webhdfs-operations.md) Ordinary calls of Hadoop's WebHDFS client failed
- [1047](1047-interrupted-fsspec-upload.md) An interrupted fsspec upload replaces the old file (open)
- [1048](1048-http-overwrite-at-a-quota.md) An overwrite through the gateway fails at a quota (open)
- [1049](1049-long-paths-over-http.md) The gateway refused paths within the limit
- [1050](1050-trash-in-an-existing-home.md) A new trash in an existing home was readable
- [1051](1051-failed-group-lookup-is-retryable.md) One failed `id` denied a permitted user for an interval
- [1052](1052-status-without-storage-nodes.md) The HTTP status of an open file needed its storage nodes
- [1060](1060-copy-onto-a-hung-volume.md) A copy onto a hung volume never ended
- [1061](1061-unreadable-header-or-inode.md) An unreadable header counted as a healthy replica
- [1062](1062-slow-bad-sector.md) A bad sector that failed slowly was never repaired
- [1063](1063-trim-on-an-absent-volume.md) Excess replicas on an absent volume multiplied orders
- [1064](1064-rack-rule-during-maintenance.md) With two racks, the restart of the second rack stalled
- [1065](1065-node-without-a-working-volume.md) A node without a working volume blocked wait-healthy
- [1066](1066-return-of-a-lost-draining-node.md) A draining node returned from its loss as decommissioned
- [1067](1067-append-races-with-a-trim.md) An append got a replica that was being deleted
- [1068](1068-endless-pipeline-replacement.md) A refused append replaced its members without end
- [1069](1069-unreadable-files-disable-a-volume.md) Unreadable files kept a volume out of service
- [1070](1070-shell-text-of-avro-and-lz4.md) `keelfs fs -text` failed for Avro and LZ4 files
- [1071](1071-open-finds-of-drains-and-idle-streams.md) Two open bugs in drains and idle streams
- [1080](1080-probe-of-a-starting-router.md) `admin failover` refused a router that had just started
- [1081](1081-benchmark-waits-for-a-fixed-standby.md) The benchmarks waited for a server to be the standby after it had become active
- [1082](1082-silent-exit-of-a-storage-node.md) A storage node exited without a message
- [1100](1100-new-block-id-after-a-lost-append.md) A returning node supplied the bytes of a failed append
- [1101](1101-unchanged-members-give-no-length.md) Two disks from before an append shortened a read
- [1102](1102-working-pipeline-keeps-its-lease.md) A working stream lost its lease
- [1103](1103-fsync-of-an-appended-new-block.md) An `hsync` recorded the previous block's length for a new block
- [1104](1104-two-old-disks-before-finalization.md) Before finalization, two old disks closed an append short
- [1105](1105-restore-from-a-single-source.md) `restore-appended` replaced unreported replicas by a single copy
- [1106](1106-unreadable-file-blocks-recovery.md) One unreadable file blocked a recovery for ever
- [1107](1107-endless-recovery-of-a-fenced-stream.md) A Java stream without a lease waited for a restarting node for ever
- [1108](1108-two-leads-without-a-change.md) Two leads that changed nothing
- [1109](1109-open-that-overlaps-a-recovery.md) An open that overlapped a lease recovery failed after 22 s
- [1110](1110-fsck-of-an-open-block-with-a-lost-member.md) `fsck` missed an unreadable open block
- [1111](1111-new-block-id-fails-open-readers.md) The new block id of 1100 fails open readers (open)
- [1112](1112-hung-first-member-keeps-the-lease.md) A pipeline behind a hung first member counted as working
- [1113](1113-unused-append-after-a-volume-failure.md) An unused append stayed unreadable after a volume failure
- [1114](1114-restore-adopts-a-single-copy.md) `restore-appended` adopted a single copy when a source failed
- [1115](1115-replicas-finalized-under-a-later-stamp.md) Replicas of an open block that are finalized under a later stamp
- [1116](1116-fsync-on-failed-volumes.md) `fsync` recorded an unconfirmed length while the members' volumes were out of service
- [1117](1117-old-disk-below-the-recorded-length.md) An old disk below the recorded length ended the length queries
- [1118](1118-recovery-without-a-second-node.md) A recovery without a second node made a readable file unreadable
- [1119](1119-unreadable-file-beside-a-failed-volume.md) An unreadable file beside a failed volume blocked a recovery for ever
- [1121](1121-removal-of-a-bad-inode.md) The removal of a file with a bad inode kept its volume out of service
- [1130](1130-pinned-storage-addresses.md) A copy of a storage node displaced its silent original
- [1131](1131-journal-copy-at-another-address.md) A journal node's copy committed changes that its original lacked
- [1132](1132-rollback-of-one-transaction.md) An election's first record hid the loss of one transaction
- [1133](1133-padding-after-an-interrupted-roll.md) A crash during a segment roll left padding in the previous segment
- [1134](1134-backup-beside-an-empty-node.md) A backup beside an empty node trusted a server's old disk
- [1135](1135-full-stop-upgrade.md) An upgrade of a stopped cluster elects nobody while a journal node is down
- [1136](1136-return-from-wrong-journal-disks.md) The return from old journal disks stopped the intact journal
- [1137](1137-moved-server-blocks-finalization.md) A server's new address blocked finalization
- [1139](1139-checkpoint-on-a-hung-disk.md) `admin checkpoint` hung with the active server's disk
- [1140](1140-gaps-of-pinned-addresses.md) Three gaps of pinned storage addresses
- [1141](1141-intact-journal-taken-for-a-rollback.md) The intact journal was taken for a rollback
- [1142](1142-restored-open-block-in-the-trash.md) Recovery closed a restored open block empty while its replicas were in the trash
- [1143](1143-restore-skipped-nodes.md) The restore commands succeeded although they had skipped a node
- [1144](1144-stale-replica-hid-the-trashed-one.md) A stale replica kept `restore-trash --block` from restoring the appended one
- [1145](1145-accept-move-beyond-its-preview.md) `accept-move` could accept a process that its preview had not listed
- [1146](1146-backup-with-a-damaged-checkpoint.md) No backup could be made while the newest checkpoint was damaged
- [1147](1147-rollback-marker-after-a-reload.md) The file `rolled-back` outlasted the override after a reload
- [1148](1148-moved-node-stayed-suspected.md) A moved storage node stayed suspected, and got no replicas
- [1149](1149-restored-go-append-closed-short.md) Recovery closed a restored Go append at its earlier length
- [1150](1150-shorter-replica-hid-a-trashed-one.md) A replica from before a Go append hid the appended one in the trash
- [1151](1151-fsck-omits-a-trashed-open-block.md) `fsck` omitted a restored open block whose replicas were in the trash
- [1152](1152-longer-replicas-after-a-restore.md) After a restore, replicas that Go extended block repair, or are deleted
- [1160](1160-drain-beside-an-unreported-replica.md) A drain ended while a block's only replica was unreadable
- [1161](1161-repair-beside-a-small-rack.md) Repair missed the stated time beside a small rack
- [1162](1162-drain-beside-an-unreported-node.md) An unreported node paused every decommission (K35)
- [1163](1163-target-that-refuses-orders.md) Repair never left a target that refused the order connection
- [1164](1164-appends-prevent-repair.md) Frequent appends kept a block from being repaired
- [1165](1165-returning-racks-and-an-untraced-copy.md) Open: returning racks, an untraced copy, and replicas newer than a backup
- [1166](1166-two-saturated-cores.md) Late reads and late repair on two cores (K21, K23)
- [1167](1167-maintenance-beside-a-lost-open-block.md) `maintenance wait` hung on a lost open block of other nodes
- [1170](1170-failover-to-an-impaired-standby.md) `admin failover` chose a standby that could not become active
- [1171](1171-awaited-node-that-refuses-orders.md) An interrupted copy was awaited without end
- [1172](1172-blocks-without-a-source-postponed-moves.md) Blocks without a source postponed every move for the rack rule
- [1173](1173-fence-of-a-large-block-timed-out.md) The fence of a large block always timed out
- [1174](1174-waits-of-a-successor-and-appended-replicas.md) Two waits of a successor stay open
- [1175](1175-corrupt-replica-beside-an-unreported-excess.md) Open: a corrupt replica is replaced although an excess replica is unreported
- [1190](1190-refused-call-fences-one-copy.md) One refused change failed 63 equal calls
- [1191](1191-status-of-an-open-file-by-id.md) The HTTP status of an open file hung, and was audited as a denied open
- [1192](1192-refused-upload-to-a-long-path.md) A refused upload to a very long path left its parents
- [1193](1193-truncate-to-a-block-boundary.md) A stream ended early after a truncate to a block boundary
- [1194](1194-retry-of-an-append-to-a-deleted-file.md) The retry of an append failed if its file was gone
- [1195](1195-delta-checkpoint-hint.md) A deltalake append failed after its commit
- [1196](1196-unaligned-block-size-over-http.md) A refused block size left an upload's temporary file
- [1197](1197-open-without-the-first-block.md) Java could read no block of a file whose first block was unreported
- [1198](1198-positional-read-after-token-expiry.md) A positional read of many blocks fails after its tokens expire (open)
- [1199](1199-file-ids-of-nineteen-digits.md) After a restore, new files had no path by file id
- [1200](1200-placeholder-hides-a-truncate.md) A stream with a placeholder mixed a file with its truncated and rewritten version
- [1201](1201-later-range-of-a-truncated-file.md) A stream with a short prefetch size continued in a truncated and rewritten file
- [1202](1202-invalid-overwrite-flag.md) An upload with an invalid `overwrite` left its parents
- [1203](1203-truncate-on-full-nodes.md) A truncate failed on full nodes
- [1204](1204-boundary-truncate-before-finalization.md) Before finalization, a stream ended early after a truncate to a block boundary
- [1205](1205-reopen-after-a-truncate.md) After a truncate, a JVM with a short prefetch size could not read the file
- [1206](1206-open-last-block-hides-a-truncate.md) A stream that had read an open last block mixed a file with its truncated version
- [1207](1207-xz-in-avro-files.md) `keelfs fs -text` failed for Avro files with the xz codec
- [1208](1208-open-block-escapes-the-comparison.md) A stream with a short prefetch size reads other bytes at the same offset after a truncate
- [1209](1209-consecutive-truncates-on-full-nodes.md) Consecutive truncates fail on full nodes
- [1230](1230-upgrade-test-duration.md) `UpgradeIT` had not ended after 17 minutes
- [1231](1231-signals-in-the-log.md) A node that a signal stopped logged nothing
- [1232](1232-rust-writers-on-first-release-nodes.md) Rust writers made the server suspect healthy nodes of release 0.1.0
- [1233](1233-refused-reads-in-the-simulator.md) The simulator accepted every refused read during faults
- [1234](1234-planted-recovery-bug.md) The simulator missed "Recovery takes an unreachable member for empty"
- [1235](1235-storage-faults-in-the-black-box.md) Any fault of a storage node excused a failed block call in the black-box test
- [1260](1260-benchmark-missed-add-block.md) The benchmark did not count `addBlock`
- [1262](1262-simulator-ignored-replaced-blocks.md) The simulator expected other bytes in a replaced block
- [1300](1300-journal-copy-before-finalization.md) A journal node's copy was forgotten before finalization, or by a server that never reached the original
- [1301](1301-journal-copy-and-an-empty-server.md) Why a copy at the same address can still lose a change
- [1302](1302-rollback-and-the-end-of-an-epoch.md) Later elections hid a short rollback
- [1303](1303-storage-copy-before-finalization.md) Before finalization, a copy of a storage node displaced its silent original
- [1304](1304-candidate-shown-as-active.md) The status named a candidate as the active server
- [1305](1305-version-of-a-moved-server.md) A server's new address still blocked finalization
- [1306](1306-open-items-of-the-journal.md) Three minor bugs stay open
- [1307](1307-pipeline-timeout-during-an-outage.md) A live writer lost its lease during a journal outage
- [1308](1308-predecessor-taken-for-a-successor.md) A returning server made an admitted journal node unverified
- [1309](1309-stale-node-hid-a-rollback.md) Before finalization, a storage node that connected first hid a rollback
- [1310](1310-leases-while-journal-disks-hang.md) A live writer lost its lease while the journal's disks hung
- [1320](1320-restored-append-with-older-replicas.md) Recovery closed a restored Go append short if every member had an older replica
- [1321](1321-longer-replicas-are-kept.md) After a restore, replicas that Go extended blocked repair, or were deleted
- [1322](1322-failed-restore-copies-counted-as-open.md) Failed copies of `restore-appended` counted as open blocks
- [1323](1323-backup-with-only-a-damaged-checkpoint.md) No backup could be made while the only checkpoint was damaged
- [1324](1324-failed-deletion-of-the-rollback-marker.md) A failed deletion of the file `rolled-back` was not repeated
- [1325](1325-fast-writes-used-up-the-reserve.md) Fast writes used up a volume's reserve
- [1326](1326-recovery-beside-a-full-member.md) A recovery beside a full member made a readable file unreadable
- [1327](1327-idle-stream-with-a-long-socket-timeout.md) An idle Java stream with a long socket timeout can lose its lease (open)
- [1328](1328-restored-go-append-that-moved.md) Recovery ignored the moved replicas of a restored Go append
- [1329](1329-restore-purged-the-needed-trash.md) The restore runbook purged the trash entries that it still needed
- [1330](1330-open-replica-on-a-moved-disk.md) Recovery ignored an open replica on a disk that had moved to another node
- [1331](1331-recovery-committed-a-lost-replica.md) Recovery committed a replica that was lost while another member hung
- [1332](1332-remedy-omitted-the-trash.md) After a restore, the status advised `declare-lost` before `restore-trash`
- [1333](1333-restored-java-append-that-moved.md) Recovery ignored the moved replicas of a restored Java append
- [1334](1334-recovery-adopted-a-skipped-incarnation.md) Recovery adopted the bytes of a skipped incarnation
- [1335](1335-restore-trash-outran-its-reports.md) `restore-trash` returned needless appended replicas
- [1336](1336-second-restore-closed-at-an-old-disk.md) After a second restore, recovery closed a file at the length on an old disk
- [1337](1337-skipped-incarnation-hides-a-trashed-replica.md) A replica of a skipped incarnation hides the right one in the trash (open)
- [1340](1340-truncate-marker.md) Java streams missed a truncate that kept their compared blocks
- [1341](1341-overdue-reports-of-a-closed-block.md) A read took a block for missing while its holders' reports were overdue
- [1342](1342-two-observations-of-clients.md) An empty read of rclone, and failed composite checksums
- [1343](1343-status-beside-an-empty-open-block.md) Go and Rust missed a truncate if the last block was open and empty at their status
- [1344](1344-empty-replacement-and-a-short-prefetch.md) A stream with a short prefetch size took an empty replacement for its own file
- [1345](1345-histories-that-look-the-same.md) Open bugs whose histories look the same to the server
- [1346](1346-abandoned-truncate.md) A truncate whose client had left cut a later file
- [1347](1347-truncate-with-lost-orders.md) A truncate whose orders were lost blamed full nodes
- [1348](1348-three-leads.md) An HTTP error kept a damaged connection open, and two other leads
- [1349](1349-first-block-with-an-odd-prefetch-size.md) A stream with an unusual prefetch size had no block to compare
- [1350](1350-end-of-file-in-a-shortened-file.md) A stream with a short prefetch size got `EOFException` in a shortened file (open)
- [1360](1360-raise-after-an-unrecorded-lowering.md) A raise copied a replica that an unreported node still had
- [1361](1361-refused-orders-and-stalled-reports.md) A finished copy was repeated while its target's reports stalled
- [1362](1362-concat-of-files-with-large-attributes.md) A concat of files with large attributes deposed the active server
- [1363](1363-webhdfs-differences.md) Unlisted differences from HDFS's WebHDFS
- [1364](1364-two-restored-open-blocks.md) After a restore, `fsck` hid an open block, and a recovered one was never repaired
- [1365](1365-open-items-of-repair-and-the-gateway.md) Open items of repair and the gateway
- [1366](1366-truncate-adopted-a-lost-copy.md) A truncate adopted a lost copy, and the last intact replica was deleted
- [1367](1367-restore-beside-an-added-node.md) A restore copied the replicas of a node that was added since the backup
- [1368](1368-restored-open-file-on-restarted-nodes.md) A restored open file was unreadable on restarted nodes, and `fsck` called it healthy
- [1369](1369-reused-checkpoint-and-purpose-of-a-check.md) A reused trash checkpoint expired early, and a rename kept a weaker check
- [1370](1370-gateway-opened-a-connection-for-each-change.md) The gateway opened a connection for each change of many users
- [1371](1371-simulator-took-a-refusal-for-a-stamp.md) The simulator took a refused pipeline recovery for an uncommitted one
- [1372](1372-parallel-downloads-of-an-open-file.md) Many downloads of an open file never got its blocks while one member was silent
- [1373](1373-truncate-retried-on-full-nodes.md) A truncate was retried without end on full nodes
- [1380](1380-planted-stamp-bug.md) The simulator missed "A pipeline update commits a stamp that no replica has"
- [1382](1382-translated-error-messages.md) With translated system messages, a damaged inode was never repaired
- [1383](1383-drain-of-a-holder-outside-a-pipeline.md) A node was decommissioned although it alone had an open block's closed bytes
- [1384](1384-upload-into-a-directory-made-read-only.md) A `chmod` during an upload left its temporary file
- [1385](1385-finalize-on-an-earlier-server.md) `upgrade finalize` succeeded without finalizing
- [1386](1386-checkpoint-command-and-a-failover.md) `BlackBoxIT` failed on two cores, because a handover interrupted `admin checkpoint`
- [1400](1400-gateway-block-list-livelock.md) A download of an open file never got its blocks while one member was silent
- [1401](1401-gateway-change-outlived-its-client.md) A cancelled HTTP delete ran after an outage
- [1403](1403-old-disk-beside-trashed-replicas.md) After a second restore, recovery closed a deleted file at the length on an old disk
- [1501](1501-truncate-during-a-copy.md) A truncate during a copy ordered a second one
- [1700](1700-open-finds-in-operations.md) Open finds in the gateway and operations
- [1720](1720-mounts-inside-a-directory.md) Mounts inside a node's directory
- [1740](1740-restores-trusted-too-much.md) A restore trusted divergent and missing replicas
- [1760](1760-damage-in-cut-bytes.md) Damage in cut bytes
- [1761](1761-go-appends-beside-an-absent-volume.md) Go appends beside an absent volume
- [1780](1780-wait-at-a-placeholder.md) The wait at a placeholder
- [1940](1940-orphaned-audit-queues.md) Audit queues without a directory, and without shared memory
- [1941](1941-readiness-of-gateways-and-storage-nodes.md) Two processes that were ready without serving
- [2063](2063-the-simulated-operator-acted-too-late.md) The simulated operator acted too late
- [2064](2064-a-starved-thread-is-not-stuck.md) A thread that waits for a processor is not stuck
- [2065](2065-an-empty-directory-was-reported-as-foreign.md) A server's empty directory was reported as foreign
- [2100](2100-a-spare-process-outlived-a-self-restart.md) A spare process outlived its server's self-restart
- [2101](2101-late-rack-expected-a-refused-open.md) The late-rack scenario expected a refused open
- [2120](2120-tokens-checked-only-in-the-handshake.md) A token outlived its key, and a standby held its holder's question
- [2121](2121-unauthenticated-callers-of-gateways.md) Callers without a credential held a gateway's connections and permits
- [2122](2122-gateway-discarded-its-ticket.md) A gateway discarded its ticket during an outage of the KDC
- [2140](2140-early-acks-under-independent-test.md) Three bugs of early acks
- [2160](2160-add-bound-a-name-to-another-node.md) `journal add` bound a name to another node
- [2161](2161-formatted-nodes-took-former-members.md) Formatted nodes took the members of a former file system
- [2180](2180-s3-replacements-and-deletes.md) S3 replacements and deletes lost data and access rules
- [2200](2200-rotation-with-a-foreign-group.md) Bug: the secret of a deployed cluster could not be rotated
- [2460](2460-handshake-repeated-at-another-server.md) A relayed handshake is repeated at another server
- [2462](2462-a-verdict-outlived-a-finalization.md) A volume's verdict rejected a replica that had just been written
- [2510](2510-s3-beside-snapshots.md) An overwrite passed a quota, and a copy in parts reverted a write
- [2520](2520-confirmations-start-at-the-first-member.md) Sync confirmations start at the first member
- [2521](2521-waiting-checker-and-stalled-commits.md) A slow commit is no blocked read
- [2530](2530-one-watch-stopped-the-cluster.md) Bug: an ordinary user's watches could stop the cluster
- [2531](2531-ended-tokens-and-empty-files.md) Bugs: a long poll outlived its token, and a reload accepted an empty file
- [2540](2540-diff-and-search-access.md) A comparison showed names that permissions hid
- [2541](2541-distcp-and-short-blocks.md) The DistCp runbooks failed on short blocks
- [2500](2500-replica-bounds-under-independent-test.md) Replica bounds and reloads under independent test
- [2590](2590-the-audit-log-expanded-a-concat.md) The audit log expanded the paths of a refused concat
- [2680](2680-reserved-keys-and-the-attribute-reserve.md) Bugs: a false "deleted", and a full table that refused what would free it
- [2682](2682-an-append-that-waited-in-its-socket.md) Bug: an append that had waited in its socket ran after a disconnect
- [2685](2685-two-planted-bugs-that-were-missed.md) Two planted bugs that the simulator missed
- [2740](2740-idle-streams-lower-the-priority.md) Bug: idle streams lower the priority of a node's active ones
- [2750](2750-an-unconfirmed-holder-counted-twice.md) An unconfirmed holder was counted twice
- [2751](2751-new-replicas-before-the-verdict.md) A new replica is served before its volume's verdict
- [2760](2760-logging-raced-with-the-start.md) Logging raced with the start
- [3002](3002-returning-volume-unlists-a-current-replica.md) A returning volume unlisted current replicas
- [3003](3003-copies-from-an-absent-volume.md) Copies from an absent volume starved their node's other repairs
- [3004](3004-append-before-a-late-report.md) An append right after a close replaced an intact replica
- [3005](3005-upgrade-crash-on-replica-bounds.md) No server replayed the previous release's replica bounds
- [3006](3006-appends-outlast-a-slow-copy.md) Appends kept a block with a slow copy from being repaired
- [3007](3007-probes-name-their-address.md) A restarted server suspected a moved node
- [3051](3051-changes-within-a-released-version.md) Changes within a released feature version
- [3052](3052-a-restore-trusted-a-prefix-copy.md) A restore closed an open file at the length of a prefix copy
- [3053](3053-a-late-node-after-a-finished-restore.md) A late node emptied the trash long after a restore
- [3054](3054-a-restore-ignored-verified-prefixes.md) A restore gave up intact bytes before later damage
- [3055](3055-a-restore-closed-a-block-on-one-replica.md) A restore closed an open block on one replica
- [3056](3056-the-balancer-after-a-restore.md) The balancer moved nothing after a restore
- [3057](3057-an-old-journal-node-after-finalization.md) A journal node of the previous release voted after finalization
- [3100](3100-superseded-directory-voted.md) A superseded directory voted, and an acknowledged file was lost
- [3102](3102-growth-from-two-voters.md) Two voters could elect a server after a third had begun to vote
- [3103](3103-verdicts-counted-hung-and-scanning-nodes.md) Verdicts counted a hung or scanning storage node
- [3104](3104-removal-counted-a-hung-journal-disk.md) `journal remove` counted a journal node whose disk hung
- [3105](3105-fsck-misjudged-open-and-snapshot-blocks.md) `fsck` called a new block lost, and a snapshot's lost block healthy
- [3106](3106-declare-lost-gave-up-unlisted-blocks.md) `declare-lost --blocks` gave up a block that it had not listed
- [3107](3107-current-files-and-outdated-memberships.md) A cluster with current files did not start
- [3108](3108-an-uncopyable-checkpoint-blocked-repair.md) A checkpoint that could not be copied kept a node from repairing its own
- [3150](3150-s3-moves-that-lost-data.md) Bugs: S3 moves and conditions that lost data
- [3151](3151-directories-that-s3-creates.md) Bugs: S3 requests that widened access
- [3152](3152-unsigned-header-replaced-a-signed-hash.md) Bug: an unsigned header turned off a presigned URL's payload hash
- [3153](3153-the-staging-area.md) Bugs: the staging area of S3 uploads was an ordinary directory
- [3154](3154-deleters-and-the-wall-clock.md) Bugs: a wrong wall clock deleted data
- [3155](3155-gateways-that-hung-or-stayed-silent.md) Bugs: gateways that hung or stayed silent
- [3156](3156-edge-cases-of-the-gateways.md) Bugs: edge cases of S3 and WebHDFS
- [3157](3157-changes-that-outlived-their-clients.md) Bug: a gateway's changes outlived their clients
- [3158](3158-attempts-of-an-sdk-request.md) Bugs: the attempts of one SDK request were unrelated
- [3220](3220-evicted-statuses.md) A Rust read whose status was evicted was not checked
- [3221](3221-http-validators.md) An append changed a snapshot's entity tag, and downloads had no time
- [3222](3222-go-asks-for-an-open-length.md) Go 2.8 asked storage nodes for an open file's length
- [3224](3224-snapshot-replicas-and-quotas.md) Replicas that only snapshots needed counted towards no quota
- [3225](3225-snapshots-in-the-trash.md) A schedule in the trash stopped its expiry, and the feed showed its ages
- [3226](3226-snapshot-leads.md) A read showed as a change in a diff, and an abandoned block took a snapshot's bytes
- [3227](3227-appends-behind-a-short-block.md) Hadoop 3.3 and 3.4 could not append behind a short block
- [3228](3228-a-slow-read-used-a-later-status.md) A slow Rust read used up a later reader's status
- [3229](3229-findings-without-a-server-fix.md) Findings that got no fix in the server
- [3300](3300-a-race-in-the-early-ack-test.md) Bug: three integration tests had races
- [3301](3301-a-lease-had-no-user.md) Bug: another user could change an open file
- [3302](3302-errors-named-private-paths.md) Bug: errors named paths in private directories
- [3303](3303-a-proxys-token-outlasted-its-entry.md) Bug: a proxy user's token outlasted its proxy entry
- [3304](3304-calls-missing-from-the-audit-log.md) Bug: the audit log lacked proxies, superuser calls and feed reads
- [3305](3305-a-local-clusters-files-were-readable.md) Bug: every account could read a local cluster's files
- [3306](3306-the-trash-of-other-file-systems.md) Bug: the generated configuration turned on the trash of other file systems
- [3307](3307-reload-skipped-nodes.md) Bug: a reload skipped decommissioned and lost nodes
- [3308](3308-a-reload-accepted-another-hosts-certificate.md) Bug: a node accepted another host's certificate
- [3309](3309-writers-without-checksums.md) Bug: Spark's streaming and Delta Lake could not write
- [3310](3310-a-large-trash-exhausted-the-heap.md) Bug: a large trash kept a storage node from starting
- [3311](3311-a-handlers-exception-halted-the-server.md) Bug: a handler's exception halted the server, and then its successor
- [3312](3312-swebhdfs-kept-an-expired-token.md) Bug: Hadoop's swebhdfs client never replaced its token
- [3313](3313-a-login-was-never-renewed.md) Bug: a client with a keytab failed for good after an outage of the KDC
- [3314](3314-addresses-that-hadoop-cannot-use.md) Bug: a cluster accepted addresses that Hadoop's client cannot use
- [3315](3315-waiting-calls-blocked-their-connection.md) Bug: 64 waiting calls blocked their client's reads and lease renewals
- [3316](3316-a-kill-failed-writes.md) Bug: the kill of a hung node failed writes that would have survived
- [3317](3317-a-dropped-order-connection.md) Bug: a dropped order connection held repairs for two minutes
- [3318](3318-a-restore-revived-cancelled-tokens.md) Bug: a restore revived cancelled delegation tokens
- [3351](3351-listing-snapshots-deposed-the-active.md) Bug: listing a year of hourly snapshots deposed the active server
- [3352](3352-an-undo-rebuilt-all-snapshots.md) Bug: a deposed server took 30 s to undo scheduled snapshots
- [3353](3353-a-concat-searched-every-rename.md) Bug: a concat in an often renamed directory stalled both servers
- [3354](3354-one-reclaim-step-freed-a-whole-file.md) Bug: one record freed a million blocks
- [3355](3355-a-feed-read-scanned-every-watch-id.md) Bug: one read of the change feed deposed the active server
- [3356](3356-a-long-call-deposed-each-successor.md) Bug: a long call deposed one server after the other
- [3357](3357-naming-nodes-scanned-the-roster.md) Bug: an action that named 2,900 nodes deposed the active server
- [3358](3358-high-replication-stalled-the-apply-thread.md) Bug: raising or lowering a replication of 512 stalled the apply thread
- [3359](3359-the-check-of-leases-had-no-bound.md) Bug: the check of leases visited every recovery in one task
- [3360](3360-snapshot-replies-counted-against-no-user.md) Bug: replies about snapshots counted against no user
- [3008](3008-upgraded-blocks-lost-their-digest.md) A truncate discarded the digest of every block from before the upgrade
- [3110](3110-the-simulated-operator-left-two-voters.md) The simulated operator left two voters
- [3319](3319-a-reader-overtook-a-recovery.md) Bug: a reader got bytes that a running recovery then dropped
- [3506](3506-a-digest-stayed-unknown.md) A block's digest stayed unknown after finalization
- [3571](3571-lease-lost-in-a-report-storm.md) A writer lost its lease in a report storm
- [4000](4000-a-postponed-copy-waited-for-the-idle-scan.md) A postponed copy waited for the idle scan
- [4001](4001-saturated-nodes-repeated-copies.md) Saturated nodes repeated copies
- [4002](4002-a-target-that-refuses-orders-held-its-copies.md) A target that refused order connections held its copies for a minute
- [4003](4003-a-return-during-an-empty-append.md) A digest lacked a node that returned during an empty append
- [4004](4004-the-block-of-an-idle-stream.md) The block of an idle stream waited for its last replica
- [4005](4005-raising-the-order-rate.md) Raising the order rate
- [4050](4050-a-return-waited-for-its-digests.md) A returned rack stayed lost until all its digests were journaled
- [4051](4051-lease-lost-behind-stalled-reports.md) A writer lost its lease behind stalled report connections
- [4052](4052-a-shorter-replica-that-did-not-exist.md) A digest waited for a shorter replica that did not exist
- [4053](4053-blocks-in-two-racks-after-a-pause.md) Blocks were placed in two racks while the nodes reconnected
- [4054](4054-waits-before-finalization.md) Before finalization, every repair waited for every unreported node
- [4055](4055-ambiguous-digests.md) An ambiguous digest waited for every node, or named the wrong ones
- [4056](4056-what-stays-untraced.md) Two observations that stay untraced, and a copy that stays
- [4100](4100-gateway-and-libhdfs3-without-the-first-block.md) The gateway and libhdfs3 read no block of a file whose first block was unreported
- [4101](4101-unreadable-during-a-recovery.md) A file was unreadable while its recovery could not make a second replica
- [4102](4102-one-volume-outage-counted-for-good.md) One volume outage made a member's answers inconclusive for the rest of its process
- [4103](4103-length-request-behind-disk-calls.md) A stream's request for an open block's length queued behind disk calls
- [4104](4104-reads-that-still-wait.md) Reads that still wait or fail, and why
- [4105](4105-slow-calls-to-another-name-of-the-host.md) Slow calls failed if the URI named the host differently
- [4150](4150-hung-journal-disks-held-calls.md) Hung journal disks held calls without a limit
- [4151](4151-full-server-disks-stopped-checkpoints.md) Full server disks stopped checkpoints
- [4152](4152-a-restore-visited-every-open-file.md) A restore visited every open file in one task
- [4153](4153-an-open-listed-five-million-locations.md) An open listed five million locations
- [4154](4154-the-largest-concat-deposed-the-active.md) The largest concat deposed the active server
- [4155](4155-routers-queued-requests-in-the-server.md) Routers queued requests in the server
- [4156](4156-a-journal-node-without-peers.md) A journal node that reached no peer never caught up
- [4157](4157-waits-that-protect-data.md) Waits that protect data
- [4158](4158-overloads-that-stay-open.md) Overloads that stay open
- [4159](4159-deleting-snapshots-without-the-disk.md) Deleting snapshots without the disk
- [4200](4200-checks-that-had-become-weaker.md) Checks that had become weaker
- [4201](4201-why-planted-delays-were-missed.md) Why the black box missed planted delays
- [4202](4202-compaction-schedules-and-members-in-the-simulator.md) Compaction, schedules and outdated members in the simulator
- [4203](4203-every-combination-of-faults-on-an-open-block.md) Every combination of faults on an open block
- [4205](4205-an-unused-append-kept-a-digest-without-its-member.md) An unused append kept a digest without one of its members
- [4300](4300-a-delayed-call-of-a-gateway.md) A gateway's delayed call replaced a later file
- [4301](4301-large-chunks-exhausted-a-nodes-heap.md) Readers of large checksum chunks ended storage nodes
- [4302](4302-block-lists-exhausted-the-s3-gateway.md) Downloads of an object with many blocks ended the S3 gateway
- [4303](4303-open-uploads-blocked-all-changes.md) One task's open uploads blocked every user's changes
- [4304](4304-a-damaged-trash-entry.md) One damaged trash entry took its volume out of service
- [4305](4305-a-full-xfs-volume-failed.md) A full XFS volume failed for good
- [4306](4306-fsck-omitted-a-snapshots-losses.md) `fsck` without a path omitted a snapshot's lost bytes
- [4307](4307-copies-onto-a-damaged-inode.md) A block was copied without end onto its damaged inode
- [4308](4308-a-listing-of-deep-keys.md) An S3 listing of deep keys deposed the active server
- [4309](4309-times-beyond-the-year-9999.md) A time after the year 9999 broke S3 listings
- [4310](4310-a-batch-of-escaped-keys.md) `DeleteObjects` refused 1,000 keys with escaped characters
- [4311](4311-an-undeletable-chunk.md) One undeletable chunk stopped a standby's checkpoints
- [4312](4312-a-waiting-download-of-a-replaced-file.md) A waiting download failed for good if its file was replaced
- [4350](4350-idle-streams-took-a-storage-node.md) One client's idle streams took every permit of a storage node
- [4351](4351-long-polls-took-a-gateway.md) One user's long polls took every permit of an HTTP gateway
- [4352](4352-damaged-inodes-in-a-journal-nodes-checkpoints.md) A damaged inode among its checkpoints stopped a journal node
- [4353](4353-a-router-enlarged-a-request-beyond-the-limit.md) A router enlarged a request beyond `rpc.max-request-size`
- [4354](4354-a-restore-listed-a-large-trash-17-times.md) A restore listed a large trash 17 times
- [4313](4313-a-failover-failed-an-operators-query.md) A failover failed an operator's query
- [4010](4010-copies-from-a-hung-volume.md) Copies from a hung volume waited for a minute
- [4011](4011-a-failover-repeats-running-copies.md) A failover repeats the running copies
- [4012](4012-slow-copies-share-a-node.md) A few slow copies share a node while others are idle
