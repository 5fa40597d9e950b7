# A failover to release 0.1.0 failed Rust changes

**Found by.** An independent tester (a model), `failover-to-old-server-fails-rust-changes`.

**Symptom.** Renames failed after 30 s with "The call may still take effect".

**Cause.** The router took every `StandbyException` for an unknown outcome, and so could not send Rust to the server that it
cannot reach itself.

**Fix.** A server answers a change with that exception only if it has had no effect (`CallDispatcher`,
`CommitGate.refuseHeldCalls`). The outcome is now unknown only if the server says so.

**Test.** `CallForwarderTest.redirectsRustChangeOnlyIfTheResigningServerHasNotRunIt` fails with the fix disabled.

**Rerun.** Passed 2 of 2 times.

**Cost.** None. The call still waits 15 s for its redirection.
