# Verdicts counted a hung or scanning storage node

**Found by:** two independent testers (models).

**How it showed:** `wait-healthy` succeeded 4 s after a node was frozen. `maintenance wait` said that nodes could be stopped while the only other holder scanned after a restart.

**Cause:** Both used what repair uses: a node is responsive for 10 s after its last heartbeat, and an interrupted volume's replicas count. That is right for not copying, and wrong for "you may stop the next one".
`fsck` and the preview of `declare-lost` had the same input, and that preview ignored other absent volumes altogether.

**Fix:** All four send a probe on each report stream, and count only streaming volumes whose node has answered (`VolumeProbe`). Waiting for the next heartbeats needed no new message, but takes up to
2 s for each poll, and says nothing about the report stream. It remains the rule for a node of the previous release.

Also: `wait-healthy` waits for a journal node without a checkpoint, and `admin status` takes the checkpoint from the journal nodes' reports, instead of showing 0 until the first poll.

**Cost:** Two small messages for each node and call. Beside a hung node the call takes 5 s.

**Tests:** `FreshEvidenceTest`, `StopConditionsTest`.
