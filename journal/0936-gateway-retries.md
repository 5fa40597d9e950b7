# The gateway's two unreviewed changes to its retries

**Found by.** The project's own records: intermittent failures of `HttpGatewayIT`, answered by 57ec9a1 and a683e36. Their logs were not kept, so the causes are from the code.

**Causes.** The gateway's Hadoop client keeps a connection for 10 s. If a test killed that router, the next attempt ended in `EOFException` instead of
`ConnectException`, counted as possibly effective, and held back safe mode's refusal. And `sendRawRequest` closes its sending side, which cancelled a read
whose first attempt failed.

**Flaws of those changes.**

- 57ec9a1 also took a router's answer to a ping for a refusal, because it quotes one. After 29 s the gateway thus answered while the router still held the call.
  It now needs the server's own message.
- a683e36 retried the read of a client that had left for 29 s from when it got a thread, so a queue of them kept all threads busy. The limit is now 10 s from the request's arrival.
- Before and after both, a half-closed client was told that its change was cancelled while an attempt was in flight. That error now starts with "The call may still take effect".

**Test.** `RequestRetriesTest`, for both causes and the three flaws.

**Cost.** A client that closes its sending side gets an error if its read waits for over 10 s.
