# With a router down, the gateway did not pass on safe mode's refusal

**Found by** an independent tester (a model).

**Symptom.** Half of the appends hung in manual safe mode.

**Cause.** A refused connection counted as an attempt that may have had an effect.

**Fix.** Failed connections and failed queries do not count. That alone still hung in one run, so an attempt of unknown outcome no longer holds the refusal back: the server fences that attempt, or says that it may still take effect.

**Test.** `HttpGatewayIT.refusesAppendInManualSafeModeWhileARouterIsDown` fails without the fix. The original reproduction passes.

**Cost.** A server of an earlier release does not fence such an attempt.
