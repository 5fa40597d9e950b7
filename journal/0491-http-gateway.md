# The HTTP gateway

samtools, IGV and Python's `hdfs` package speak HTTP only.

## Where it runs

| Option | Result |
| --- | --- |
| In the metadata server, redirecting to storage nodes, as HDFS does | Not built. A failover resets the HTTP connection, and none of these clients retries. A storage node would need an HDFS client within its 90 MB. |
| A separate, stateless process on Hadoop's client | Chosen. The client's retries hide a failover and a cold restart, and the server checks the permissions. Data takes one more hop. |

The JDK's server, which the status pages use, has only total request and response time limits, so it must either cut long downloads or
keep stalled ones for ever. Jetty has idle timeouts and parses ranges.

## Browsers

Refusing `Origin` and `Sec-Fetch-Site` is not enough: browsers send the second only to HTTPS and loopback addresses, and a script or video
element sends no `Origin`. Such a request cannot change its `User-Agent`, so that is checked too. A page that rebinds its own name to the
gateway can set the `User-Agent` but not the `Host`, hence the list of names.

## Timing

curl on loopback, three storage nodes, three runs, on a 32-core machine with a load average of about 40 from other work:

| Request | Time |
| --- | --- |
| Upload of 1 GiB at replication 1 | 2.4, 1.7, 1.7 s |
| Download of 1 GiB | 1.05–1.09 s |
| A 64 KiB range, 500 in turn | median 4.5–6.3 ms, p99 9–13 ms |
