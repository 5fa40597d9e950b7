# Hadoop rejected a padded error

**Found by.** An independent tester (a model), `padded-response-breaks-connection`.

**Symptom.** A slow admin call failed with "RPC response length mismatch" instead of its error. A regression of 0744.

**Cause.** `Client.receiveRpcResponse` allows no byte after an error's header, while a success consumes the rest of the frame.
`PaddedResponse` fixed the header's length at the first ping, with room for a body.

**Fix.** Each ping gets one byte. The first six are the same for both outcomes, and an error's header fills the frame.

**Test.** `PaddedResponseTest.errorHeaderFillsItsFrame` fails without the fix.

**Rerun.** Passed once. Another run failed in its set-up, at a slow file call under load (0744's open part).

**Cost.** A padded response has 32 KiB instead of 17.

**Still open.** The seventh byte commits to a success, so a later error closes the connection (`deliversErrorAfterSevenPings` is
expected to fail). Before 0744 that call timed out after 1 s, as did every slow success, so 0744 stays. Whole frames cannot
serve as padding: the client fails on an unknown call id.
