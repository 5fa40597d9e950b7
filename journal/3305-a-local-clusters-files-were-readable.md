# Bug: every account could read a local cluster's files

Found by an independent tester (a model).

**Symptom.** With umask 022, the replicas, the journal and the audit log of `cluster start --secure` had mode 644.

**Cause.** Only `bin/keelfs` set the umask, and only for some commands. A local cluster starts its nodes without it.

**Fix.** `LocalDisk` creates every directory with mode 700, whatever started the process. A local cluster sets that mode on a node's directory at each start, which also covers its log
and existing clusters.

**Cost.** None.

**Test.** `KerberosIT.keepsEachNodesFilesFromOtherAccounts`.
