# Questions for separate machines

One machine cannot answer these. Its load competes with the server, loopback hides the network, and a killed process keeps its page cache.

1. At full size, do the checked answers, the acknowledged writes and P3 hold through the loss of a rack, and through the loss of the whole site's power?
2. With 8-core metadata servers, how long are the longest write and read of a cold restart (target 7 s) and of a failover, and the backlog after the first write (target 5 s)?
   What is the heartbeat p99, and what do the clients wait for? Builds are compared alternately on the same machines.
3. Does overload end with its cause, at 150,000 calls a second, with restarts 50 s apart, and after a failover onto a slower server?

A run is rejected only if its fault missed its target, or the benchmark itself failed. Rejected runs are listed.
