# Bug: Hadoop's swebhdfs client never replaced its token

Found by an independent tester (a model).

**Symptom.** After 24 hours, every call of one `swebhdfs://` file system failed with `InvalidToken`, although its ticket was valid.

**Cause.** That client fetches a new token only if the error's message starts with a NameNode's words.

**Fix.** The gateway words every `InvalidToken` so. The status and the exception's class are unchanged.

**Cost.** None.

**Test.** `KerberosIT.servesHadoopsWebHdfsClientWithATicketAndWithAToken` cancels the client's own token.
