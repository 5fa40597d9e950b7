# Overload on separate machines

Question 3 of [3540](3540-questions-for-separate-machines.md), on 2fd22d31, with the machines of [3541](3541-a-racks-loss-and-a-sites-power-at-full-size.md), default block sizes and four storage processes.
One metadata server was about 1.4 times slower than the other. The host withheld up to half of one load machine's time. Each case ran once.

**The backlog shrank as soon as its cause ended. No operation failed, no answer was wrong, and there was no unplanned election and no copy order.**

| Case | Longest write; read, s | Result |
| --- | --- | --- |
| Four cold restarts, 50 s apart | 10.7; 13.3, 12.5; 17.2, 14.8; 20.1, 14.1; 18.3 | No read took over 2 s after 38–55 s. The 68 s of [2301](2301-where-the-time-goes-on-separate-machines.md) did not recur. |
| 150,000 calls a second from 10,000 clients, on six load machines | 26; 67 | **An 8-core server does not carry it.** The slower one ended 53,000 calls a second. |
| A kill under that load | 33; 97 | The faster one ended 94,000. |
| A cold restart under that load | 27; 130 | First write after 12.6 s, with 323,000 records to replay |
| Back to 40,000 operations a second, after 200 s | | Writes took under 1 s within 10 s. The last client had caught up after 190 s. |
| A kill, with the standby confined to two cores | 27; 72 | It ended 12,000 calls a second, and stayed active for the 80 s, beside a healthy standby. |
| It gets its eight cores back | | Writes took under 1 s within 10 s, and it ended 64,000 calls a second. We stopped the load 78 s later, before the last reads had caught up. |

## Findings, all open

1. **A server that is too slow for the load does not hand over,** although its standby is idle and five times as fast. `admin failover` should end that, but was not tried. No test shows it.
2. **A standby needed 67 s to start under that overload,** so there was none meanwhile. It fetched 970 chunks, and then replayed 1.2 million records at 30,000 a second; the active had replayed 73,000 a second. That was not traced.
3. In that start, about 60 of the 10,800 volumes failed their digest check, and were reported again. It did not happen in any other start, and was not traced.
4. Under overload, writes waited for 20–27 s although they pass queued reads. These runs precede [3505](3505-the-oldest-change-first.md).

## Not shown

The final check of the three main loads is missing, because we stopped the storage nodes before it had ended. The three added loads verified their 338,234 files, and none of those blocks had a delete order.
