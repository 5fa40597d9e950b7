# A queued upload failed after two minutes

**Found by** an independent tester (a model).

**Symptom.** Behind 250 slow uploads, a complete one got "Idle timeout expired". Entry 0762 introduced this.

**Cause.** The listener that ignores the idle timeout was added only after the queue.

**Fix.** It is added before the queue. Also, only the user name of Basic credentials must be UTF-8 now; entry 0767 had refused such a password too.

**Test.** `HttpGatewayIT.queuedUploadOutlastsTheIdleTimeout` fails without the fix. The original reproduction passes.

**Cost.** None.
