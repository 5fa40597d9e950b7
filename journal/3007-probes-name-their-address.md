# A restarted server suspected a moved node

**Found by** the developer (a model) of [1148](1148-moved-node-stayed-suspected.md), as its stated cost.

**Symptom.** A server that started within 10 minutes of a storage node's move gave that node no replicas.

**Cause.** Peers reported failed probes of the old address under the node's name, and only a server that had seen the move ignored them.

**Fix.** A peer also reports the address, as the server had named it and before any name resolution, so machines that resolve differently do not matter. The server ignores
an address that the roster no longer has. A peer drops a failure itself once the host name resolves to another address. `AddressChanges` is gone, and a moved node's real failures now count at once.

**Cost.** A failed probe resolves the name again. A node of the previous release sends no address, so its reports always count.

**Test.** `SuspicionTest.ignoresFailedLinksToAMovedNodesOldAddress`, which replaces the expected failure and the test of the 10 minutes, and a case of `PeerMonitorTest`.
