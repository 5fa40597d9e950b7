# An S3 listing of deep keys deposed the active server

**Found by** an independent tester (a model). One page of 20 keys with 1,000 levels held the apply thread for up to 0.6 s.

**Cause.** The check for inner buckets ([3150](3150-s3-moves-that-lost-data.md)) built every prefix of every visited directory. That work touches no row, so the row budget did not see it.

**Fix.** The walker checks only the directory that it enters. **Cost.** None.

**Test.** `ObjectCallsTest.listsDeepKeysWithoutCheckingEveryPrefixOfEveryDirectory` bounds the allocated bytes.
