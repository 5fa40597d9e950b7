# An upload with an invalid name left its parent directories

**Found by** an independent tester (a model).

**Cause.** Only the final rename showed the name to the server.

**Fix.** The gateway first applies the server's checks of names and paths.

**Test.** `HttpGatewayIT.uploadWithAnInvalidNameCreatesNoDirectory` fails without the fix. The reproduction passes.

**Cost.** None.
