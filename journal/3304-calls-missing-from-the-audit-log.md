# Bug: the audit log lacked proxies, superuser calls and feed reads

Found by an independent tester and a reviewer (both models).

**Symptom.** A proxy user's denied `saveNamespace` was recorded as `alice (auth:SIMPLE)`. Nothing recorded that a proxy had entered safe mode for a superuser. With `audit.reads`,
a feed read that offered to wait, an inotify read and a listing of uploads left no line. Nor did a renewal of a token with a wrong password.

**Cause.** `AdminCalls` built a context of its own, without the credential, and recorded only denials. The other calls were missing from a list.

**Fix.** Every superuser call is recorded, allowed or denied, from the context that all calls have, and the operator's trail names the proxy. So is a call that its decoder denies. The reads are in the list.

The reviewer also found that `getDelegationToken` counted as a query because of its name, so that a router could repeat it under a new identity. It now counts as a change.

**Cost.** With `audit.reads`, one line for each poll of the feed.

**Test.** `KerberosIT.auditsTheProxyOfASuperuserCall`.
