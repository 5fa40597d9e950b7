# Waiting changes took all of the gateway's threads

**Found by** an independent tester (a model).

**Symptom.** After 270 abandoned `MKDIRS` in manual safe mode, downloads hung.

**Cause.** Changes were retried for ten minutes on the threads that reads share.

**Fix.** `RequestRetries` passes safe mode's refusal on, unless the request may already have had an effect. Reads and changes have separate limits, because uploads in progress also wait in safe mode.

**Test.** `HttpGatewayIT.refusesChangeInManualSafeMode` and `waitingChangesBlockNoRead` fail without the fix. The original reproduction passes.

**Cost.** HTTP clients must retry a change that safe mode refuses. The gateway has up to 600 threads.
