# A time after the year 9999 broke S3 listings

**Found by** an independent tester (a model). After a `setTimes` in microseconds, boto3 and rclone failed every listing with that file, and `Last-Modified` named another year.

**Cause.** Both date formats have four digits for the year. **Fix.** Both gateways state at most 31 December 9999. **Cost.** None.

**Test.** `ObjectCallsTest.listsATimeBeyondTheYear9999AsThatYear`.
