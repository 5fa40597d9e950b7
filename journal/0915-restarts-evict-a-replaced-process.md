# A restart loop made a server forget a replaced journal process

**Found by:** An independent tester (a model), with `restart-loop-evicts-replaced-process`.

**Cause:** The watermark kept the latest 32 ids (0901).

**Fix:** It drops old ids, down to 20, only while every node is reachable. Beyond 40 it records no new one, so a copy that starts
after 20 restarts within one outage can be missed.

**Test:** `DuplicateIdentityTest.restartsOfTheThirdNodeDoNotEvictTheReplacedOriginal`.

**Rerun:** The script was not rerun.

**Cost:** None.
