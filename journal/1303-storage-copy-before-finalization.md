# Before finalization, a copy of a storage node displaced its silent original

**Found by:** The project's own records (K8, 1130).

**Cause:** The pin of an address existed only as a field of feature version 3.

**Fix:** A server also pins in memory each node that it hears at its rostered address, and each that is absent or lost when it has replayed the log. Below
version 3, `accept-move` journals a plain registration.

**Test:** In `NodeIdentityTest`, `servesReplicasOfSilentOriginalBeforeFinalization`, `refusesCopyOfANodeThatWasAbsentWhenTheServersStartedBeforeFinalization` and
`acceptsAMoveWithoutAPinInItsRecordBeforeFinalization` failed without the fix. Two tests relied on a move without the command. `pinsAddressesFromFinalizationOn` now
expects the refusal, and `recoversClosedAndOpenBlocksOfDisplacedOriginalAfterItsCopyHasStopped` accepts both moves.

**Rerun:** On real processes at version 2, a process at another port waited, and `accept-move` admitted it.

**Cost:** A move needs the command before finalization too.

**Still open:** An active server of an earlier release admits the copy. So does one that starts or reloads after the original fell silent, unless that absence is journaled. It sees
the same as when a stopped cluster of an earlier release is opened at other addresses, which must work. `refusesCopyOfANodeThatStoppedWithTheServersBeforeFinalization` is expected to fail.
