# The file audit log

The log decorates the client service, so an entry is made when a reply leaves: after the commit, and never on the apply thread. A thread
of its own formats entries every 20 ms. At about 100,000 calls a second of the `production` mix, one sample of 4 s gave that thread 0.04 of
the active's 5.4 cores.

Reads are off by default. They are 19 of 20 operations, so at peak load they would fill the default 2 GiB in about three minutes
(an estimate, at 300 bytes a line). Their cost was not measured.

Rejected without a trial: writing entries from the edit records, which lack denials, client addresses and paths; and making calls wait
for a slow audit disk, which would turn that disk into an outage of the cluster.
