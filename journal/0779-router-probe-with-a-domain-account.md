# `wait-healthy` crashed for a login name with `@`

**Found by** an independent tester (a model).

**Symptom.** `wait-healthy` and `failover` ended with a `NullPointerException`. Entry 0696 introduced this.

**Cause.** `createRemoteUser` needs Hadoop's name rules, which nothing had loaded.

**Fix.** The probe uses a constant name. The gateway, which has the same call, loads the rules at its start.

**Test.** `AccessControlIT.operatorWithADomainAccountWaitsUntilHealthy` fails without the fix.

**Cost.** None.
