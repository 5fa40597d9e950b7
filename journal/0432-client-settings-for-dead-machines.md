# Client settings for a dead machine, and what they cost

## Problem

A Java writer that is blocked in a send to a dead first member waits for the write timeout, 623 s, and its flush then fails. The earlier
remedy, a 4 MiB send buffer, is capped at 212,992 bytes by Linux's default `net.core.wmem_max`.

## Options

| Option | Verdict |
| --- | --- |
| A short write timeout | The same key limits a flush, which would fail first |
| An automatically sized buffer | Not tried: it follows the congestion window, so a burst after a pause would still block |
| A window of six packets, which fits the capped buffer | Chosen: 16.8 s at an MTU of 1,500, and 17.9 s on separate machines, with no failure. `client.write-window` restores the large one. |

A read cost three timeouts, not the two that we expected: 6.0 s with a timeout of 2 s, and 7.5 s for a rack, presumably because of a cached
connection. So the timeout is 1.5 s, which gave 3.0 and 5.5 s (one local run each).
That leaves an only member 6.5 s for a sync, so it sends heartbeat acks while it waits for its disk.

## Cost

`keelfs-bench stream --phases stream,flush --duration 4` on 8-core virtual machines, three runs each in turn.

| Variant | Write, MB/s: 4 clients | 1 client | `hflush` a second: 4 clients | 1 client |
| --- | --- | --- | --- | --- |
| 1304c9b | 383–411 | 182–334 | 5,923–6,430 | 1,779–2,133 |
| Window of 384 KiB | 335–370 | 166–195 | 5,375–6,711 | 1,808–2,371 |
| Window of 5 MiB | 351–448 | 174–242 | 5,641–6,283 | 1,727–2,250 |
| HDFS | 342–389 | 168–234 | 6,128–7,418 | 1,723–2,236 |

On an overloaded machine with volumes in memory, where wake-ups are the limit, the small window cost more. One client wrote 109–191 MiB/s
with acks in batches of 16, 183–203 in batches of 2, and 214–261 with single acks, against about 330 with the large window. So acks are
now batched only when they share a sync.

## hflush

A flush read its partial chunk back from the page cache; it now compares the resent bytes with the stored checksum instead. The gain is lost
in the noise. The gap of up to 55% did not recur even for 1304c9b, and 6–14% remains with 4 clients. A storage node spends 63% of its time
in the kernel (29% in socket writes, 24% in socket reads and their wake-ups, 5% in file writes) and 27% in compiled Java. HDFS has the
optimizing compiler, which would take a storage node past 90 MB; we did not try it here.
