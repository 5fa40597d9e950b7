# The gateway hid the error of a failed upload

**Found by** an independent tester (a model).

**Symptom.** An upload beyond a quota got status 400, "Self-suppression not permitted".

**Cause.** Hadoop's stream throws one exception instance from both `write` and `close`, which try-with-resources cannot combine.

**Fix.** The stream is closed quietly after a failure.

**Test.** `HttpGatewayIT.reportsErrorThatInterruptsUpload` fails without the fix. The original reproduction passes.

**Cost.** None.
