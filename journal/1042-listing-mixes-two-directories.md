# One HTTP listing mixed two directories

**Found by** an independent tester (a model).

**Cause.** Each page was fetched by path.

**Fix.** A listing of several pages names its directory by file id.

**Test.** `HttpGatewayIT.listingContinuesInADirectoryThatIsReplaced` fails without the fix. The reproduction passes.

**Cost.** Its first page is fetched twice, and the audit log has the id for later pages.
