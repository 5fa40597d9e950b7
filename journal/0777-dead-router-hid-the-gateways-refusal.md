# With a router down, the gateway did not pass on safe mode's refusal

**Found by** an independent tester (a model).

**Symptom.** Half of the appends hung in manual safe mode.

**Cause.** A refused connection counted as an attempt that may have had an effect.

**Fix.** Failed connections and failed queries do not count.

**Test.** `HttpGatewayIT.refusesAppendInManualSafeModeWhileARouterIsDown` fails without the fix. The original reproduction passes.

**Cost.** A change that timed out at a hung router still waits, because its outcome is unknown.
