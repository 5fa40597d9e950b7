# A standby whose disk failed every write was reported healthy

**Found by:** An independent tester (a model), with `failing-standby-disk-is-invisible`.

**Cause:** A standby does not write its watermark, and a failed save of the marks was only logged.

**Fix:** After such a failure the server rewrites its watermark, and is impaired until that succeeds. The marks' failure alone
would also impair a server on a full disk, which can still be elected.

**Test:** `WatermarkTest.standbyReportsImpairmentWhileItsDiskFails`.

**Rerun:** The script passes.

**Cost:** None. An idle standby writes nothing, so it notices at the next change.
