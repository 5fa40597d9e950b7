# Bug: a restore revived cancelled delegation tokens

Found in the project's own records, by a model. The manual admitted it.

**Cause.** A backup has the token table of its time, and nothing else records a later cancellation.

**Fix.** From feature version 5, the record of a restore removes every token. The runbook stops all clients for a restore anyway, and their open files are closed.

**Not fixed.** S3 access keys return in the same way. They are configuration, and ending all of them would lock every user out, so the guide tells the operator.

**Cost.** Jobs need new tokens after a restore. The record visits up to a million rows once.

**Test.** `RestoredTokenTest`.
