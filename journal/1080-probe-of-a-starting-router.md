# `admin failover` refused a router that had just started

**Found by.** The project's CI, at a load average of 150. `OperatorCommandsIT` ran `admin failover` within half a second of the previous test's
restart of a router, and got "router-1 does not answer (RemoteException); restart it".

**Cause.** A router listens before it has a link to its server, and refuses `getServiceStatus` until then. It does the same while it replaces a
link that was silent for 1.5 s. `RouterProbe` ([0696](0696-router-probe.md)) asked once, and dropped the message. The cluster's logs were
deleted, so this follows from the order of the tests and from the code. The class now keeps a failed cluster's directory.

**Fix.** The probe repeats a refused call for 5 s, and then reports the router's message.

**Test.** Both cases of `RouterProbeTest` fail without the fix.

**Cost.** `failover` and `wait-healthy` take 5 s longer to report a router that cannot reach its server.
