# Bug: a node accepted another host's certificate

Found by an independent tester (a model).

**Symptom.** Journal nodes took a certificate that was issued for another host, and logged no error. After the next restart of the servers, none was elected.

**Cause.** Only the start checked the host name.

**Fix.** One handshake tests the files at the start and at each change, with the node's host. A gateway checks no name in either case, because it does not know by which names clients reach it.

**Cost.** None.

**Test.** `TlsNetworkTest.keepsItsCertificateWhenItIsReplacedByOneForAnotherHost`.
