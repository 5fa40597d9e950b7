# Bug: a proxy user's token outlasted its proxy entry

Found by an independent tester (a model).

**Symptom.** hive fetched a token for alice. After she had left the group that hive may act for, and had become a superuser, the token still worked, with her new rights.

**Cause.** `CallerChecks` checked the proxy entries only for Kerberos logins. Hadoop exempts tokens too.

**Fix.** Every credential that names a proxy user passes the same check. Only the address is exempt for a token, because jobs use it on other machines.

**Cost.** A lookup of the user's groups, which the call needs anyway.

**Test.** `KerberosIT.refusesTheTokenOfAProxyUserThatMayNoLongerActForItsOwner`.
