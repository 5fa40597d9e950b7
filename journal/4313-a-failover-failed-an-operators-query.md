# A failover failed an operator's query

**Found by** `MigrationIT`, on a machine with a load average of 150. The standby took over from the starved active server, and the test's `upgrade status` got "the server was deposed during the call".

**Cause.** Every pending operator call got the error for an unknown outcome, which the client does not repeat. The needless failover itself is a known issue.

**Fix.** A query gets the standby's refusal, and the client repeats it at the successor. **Cost.** None.

**Test.** `AdminCallTest.repeatsAQueryOfADeposedServerAtItsSuccessor`.
