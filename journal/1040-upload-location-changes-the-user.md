# The location of an upload changed its user

**Found by** an independent tester (a model).

**Cause.** The `Location` header copied the raw query, in which Jetty wrote characters above U+00FF as spaces. It also omitted a user that came from the `Authorization` header.
The file then belonged to another user, or to `dr.who`.

**Fix.** The location is percent-encoded, and names that user.

**Test.** `HttpGatewayIT.locationOfAnUploadKeepsTheUser` fails without the fix. The reproduction passes.

**Cost.** None.
