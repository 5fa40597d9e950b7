# Bug: a dropped order connection held repairs for two minutes

Found by an independent tester (a model).

**Symptom.** A firewall dropped one node's order connection while its heartbeats went on. The copies to that node took 123 s, against a stated 10 s.

**Cause.** Only a node's silence, or an order's timeout of 2 minutes, closed that connection.

**Fix.** A connection with outstanding orders that delivers nothing during two heartbeats gets a ping, and is closed three heartbeats later. The ping is an empty length query, which the previous release refuses
at once too. Counting heartbeats keeps a paused node or server from closing it. `TCP_USER_TIMEOUT` would have been shorter, but the simulator cannot test it, and it misses a connection on which the server has nothing more to send.

**Cost.** One empty message every 2 s during a long copy.

**Not fixed.** If new connections to the node fail too, the server cannot ask whether the copy exists, and waits 70 s before it orders another. A needless copy would be worse.

**Test.** `RepairProgressTest.replacesAnOrderConnectionThatDeliversNothing`.
