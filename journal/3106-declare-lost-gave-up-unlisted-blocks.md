# `declare-lost --blocks` gave up a block that it had not listed

**Found by:** an independent tester (a model).

**How it showed:** The preview said "0 open blocks". A lease recovery began while the command waited for its answer. The file closed at 0 bytes, although its nodes returned with 5,000.

**Cause:** The confirming call carried nothing of the preview. The server accepted every block that was at risk by then, with lengths from its own memory, which a failover cleared and a restore's sealer ignored.

**Fix:** The preview returns its blocks and lengths, and the confirming call names them. Other open blocks stay open, and more unreported closed blocks than previewed refuse the call. So does a volume that is
still being reported. `declare-lost NODE` is refused if it would take another number of volumes than it showed.

**Cost:** The previous release's command confirms nothing, so during an upgrade this command needs the new release.

**Tests:** `FreshEvidenceTest.keepsAnOpenBlockThatThePreviewDidNotList`, and the three `declaresNo` cases beside it.
