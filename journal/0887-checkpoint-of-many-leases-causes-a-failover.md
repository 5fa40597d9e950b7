# A checkpoint of a million large leases causes a failover (traced later)

From the project's own records (0836). With 990,000 open files whose client names take about 700 bytes each, `admin checkpoint`
returned 1 in 3 of 3 runs: "the server was deposed during the call". The cluster served after the script's restart, and stored a checkpoint.

In both logged runs, the standby started an election 1.4 s after the active server had begun to write. The cause is not established.
In the run with a garbage collection log, the active server's longest logged pause then was 90 ms, and the standby had two of over 300 ms.
The machine was busy. [1033](1033-checkpoint-sections-are-streamed.md) has the cause and the fix.
