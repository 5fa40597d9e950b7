# The oldest change first

**Problem.** The longest write ended 1.6–2.8 s after the server's first. Changes end faster than they arrive, so in the order in which they were due, the oldest write would end first and be the longest.

**Cause.** The server sees one change of each client at a time. After an outage all 3,000 have one waiting, and a round of them takes the apply thread a quarter of a second.
Every further call joins the end of that queue. A client whose three writes were due in the outage's first moments needs nine rounds.

## Options

A queueing model with the load's arrival rates, a server that is three times slower at first, and two seeds. Cells are the seconds by which the longest write exceeds the outage.
A *busy* client sends changes back to back for ever. The model's first column matches the measurement.

| Outage; changes a second; busy clients | In order of arrival | A stride of 10 ms | That, for 12 calls | A stride of n × 20 ms | **n × 10 ms** |
| --- | --- | --- | --- | --- | --- |
| 3 s; 14,000; none | 1.41 | 0.51 | 0.75 | 0.74 | 0.53 |
| 6 s; 9,000; none | 3.13 | 2.40 | 3.14 | 2.38 | 2.01 |
| 0.3 s; 14,000; none | 0.47 | 0.21 | 0.21 | 0.33 | 0.27 |
| 3 s; 14,000; 1,000 | 2.17 | **10.7** | 2.06 | 2.11 | 2.07 |
| 3 s; 14,000; 3,000 | 6.1 | | 6.1 | 6.4 | 7.2 |

A client's change counts as due one stride after its previous one, starting at the arrival of the one that was held. A fixed stride lets busy clients starve the others. With a growing one their lead runs out after about 25 calls.
The last row is saturated without a fault, and is the one case that gets worse.

## Design

Only the router knows when a held call arrived, so it estimates (`BacklogClock`), and sends the age in the header's trace info, which no release reads otherwise. The server orders each user's changes by it (`CallQueue`).
A false age can therefore delay only the same user's changes. One connection's changes keep their order.

**Wrong guess.** In the first version, queries that need the apply thread shared that queue. They have no age, so they waited for the whole backlog, and the longest read grew by 1.2 s. They are now a flow of their own.
So a user with both kinds waiting gets two shares of that thread, as it already did of a network thread.

## Result

Alternating restarts at 95 million blocks, as in [3501](3501-less-work-for-the-compilers.md), in seconds after the server's first write.

| | Longest write | Longest read |
| --- | --- | --- |
| Before | 2.2, 2.8, 2.0 | 2.0, 2.2, 1.6 |
| With ages, in one flow | 1.4, 1.5, 2.2 | 2.7, 2.7, 3.0 |
| Two flows, without ages; a slower hour | 2.9, 3.9, 3.7 | 1.3, 3.2, 2.2 |
| **Two flows, with ages;** that hour | 2.2, 2.2, 1.4 | 1.3, 1.4, 0.9 |

The host withheld more from the third row than from the fourth, so those two overstate the gain. The first two rows give about 0.6 s.

## A client whose write begins with queries

Those restarts had only Java and light clients. In [3590](3590-the-speed-ups-at-full-scale.md), rclone's longest write ended 2.8–3.7 s after the server's first, against 2.4–2.8 s in the previous release.
By the code, its held call is a query, so its first change counted as new, and waited for the whole backlog. A held query now starts the estimate for a client without a held change. **That has a unit test, and no measurement.**

3590 does not confirm the gain for the load either: its longest write ended 1.8–3.1 s after the first, against 2.2–2.7 s. Two of those three runs lost 6–8% of the machine to the host.
