# The paused original of a journal node's copy formed a majority

**Found by:** The project's own records (K8, 0615).

**Cause:** Watermarks verify a copy without the third node's knowledge. The original and that node stayed admitted, and the
servers, which had all seen the copy, forgot it at a restart.

**Fix:** Partly fixed. A watermark names the processes that it verifies, and those that they replaced, and is saved before it
verifies one. A process that finds itself among the replaced ones becomes unverified before it answers. Two cases remain: the
electing server has lost its disk, or has never reached the original. In the first no fix is possible: the two paused nodes and
the empty server are in the same state as after a plain failure of the third node, which they must survive.

**Test:** `DuplicateIdentityTest.originalFormsNoMajorityWithNodeThatWasPausedWhileItsCopyRan`.
`originalAndPausedNodeElectNoServerWithEmptyDisk` is expected to fail.

**Rerun:** There is no script.

**Cost:** Two stored fields, from feature version 3. Verification by watermarks takes one more sync and up to two more heartbeats.
