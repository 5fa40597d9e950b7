# Bug: a cluster accepted addresses that Hadoop's client cannot use

Found by an independent tester (a model).

**Symptom.** With IPv6 addresses, writes succeeded and every Java read failed. With an underscore in a metadata server's name, every Java call failed with "Couldn't create proxy provider class".

**Cause.** Hadoop's client splits a storage node's address at its first colon, and parses a server's as a URI.

**Fix.** The rack file refuses an IPv6 address, and the client configuration is not generated for such a name. Both errors say why. Addresses in the log are still read, so a stored cluster opens, and its nodes can move.

**Cost.** A cluster that served only Go and Rust clients over IPv6 must move its storage nodes.

**Tests.** `RackFileTest.namesFileAndLineOfInvalidEntry`, `ClientConfigurationTest.refusesAHostNameThatHadoopCannotParse`.
