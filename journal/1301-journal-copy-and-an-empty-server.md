# Why a copy at the same address can still lose a change

**Question:** A copy of journal-1 has committed a change with journal-2, while the original and journal-0 were paused. Can those two be kept from
electing a server that has lost its disk, or that runs an earlier release? A developer (a model) made this argument; no tool checked it.

**Assumptions:** No decision rests on time (I2). A process acts only on its memory, its disk and the messages that it receives. The guarantees require
service in two cases:

- (a) A journal node is unreachable, another restarts on its own disk, and every server runs.
- (b) Two journal nodes have not restarted, and the only running server has an empty disk.

**The copy must commit.** In run A, journal-0 is paused, and journal-1 is killed and restarts. By (a), it commits a change with journal-2. In run B, journal-1
is paused instead, and a copy of its disk starts at its address. The copy, journal-2 and the servers have the same disks and messages in both runs, so they
commit in B too. An id of the machine or of the files does not separate the runs, because a clone of a virtual machine has the same ones.

**The original must vote.** Continue B: the copy, journal-2 and the servers stop, one server starts with an empty disk, and the paused nodes resume. In run C
no copy ever starts, and all else is the same. By (b), C elects that server and accepts changes. The paused nodes have received nothing since their pause,
and the server knows nothing, so the three have the same state in B and C. They elect the server in B too, without the change.

A moved node's original is the same case with the roles exchanged: it restarts at its own address, and the paused process is the admitted copy.

**Conclusion:** No protocol keeps (a), (b) and that change. One that gives up (b) can: a server with an empty disk would wait for every journal node or another server.
That was not done. It would stop a cluster with one server after two ordinary faults, in order to survive two running processes of one node together with two
more faults. It also leaves the loss with a server's old disk, where run C is a plain failover after the loss of a machine.

A server of an earlier release keeps no process ids, so it is an empty disk to this argument.

**Test:** `DuplicateIdentityTest.originalAndPausedNodeElectNoServerWithEmptyDisk` is expected to fail.
