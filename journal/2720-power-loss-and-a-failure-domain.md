# A site's power loss and a dead failure domain in the outage matrix

**Problem.** Both cases had targets and no figure. `SitePowerLossIT` checks that processes wait, and measures no time.

**Method.** Both rows use the nine real storage nodes, because synthetic nodes lose their written replicas with their process. So they have a few hundred blocks, and
no background load: at full scale a power loss adds a cold restart's time. SIGKILL keeps the page cache; the simulator covers unsynced bytes.
The runs had 12 cores, which other work shared.

```sh
bin/keelfs-bench outage --fault domain-dead,site-power-loss --client generated,plugin,s3 --sessions 3 --timeout 60s
```

| Row | Target | Seconds |
| --- | --- | --- |
| `domain-dead`, the longest write of `generated`; `plugin`; `s3`, one run | 5 | **16.0**; 2.4; 2.7 |
| `site-power-loss`, from the last start to a new client's first write | 15 | 1.7, 5.2, 5.7, 6.7, 4.0, 2.5 |

No operation failed in any run, although the clients stayed up through the power loss. `generated` misses for the reason of [2381](2381-dead-first-member.md), and the lost server adds nothing to it.

**Counting copies was the wrong check.** The first run ordered 23. One rack had booted whole, so the cluster was writable 4 s before its last node started, and blocks that
are written then can need a move. That run did not record which blocks were copied. The row now compares the nodes of every closed block before and after,
and the other five runs, which did so for 110–113 blocks, ordered no copy at all.
