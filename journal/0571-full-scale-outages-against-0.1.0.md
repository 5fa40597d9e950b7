# Full-scale outages against 0.1.0

Three runs of ab4949b alternated with three of release 0.1.0 (1304c9b with the current benchmark), on an otherwise idle virtual machine with
32 AMD EPYC processors and 128 GB. ab4949b predates 1cb2be2 and d8d82ee. Each version had its default grace period: 200 ms once every volume has
reported, against 2 s.

```sh
O="outage --blocks 95000000 --server-cores 0 --warm-up 20 --interval 3"
F=control,cold-restart,planned,kill,pause
bin/keelfs-bench $O --timeout 20s --fault $F,restart-large-opens,stuck-thread,dead-machine,router-kill,rolling-restart,open-burst
bin/keelfs-bench $O --client generated,java,java-3.3 --fault $F    # 0.1.0
```

Cells are the range of the longest operation, in seconds. `*` marks a target that at least one run missed; `restart-large-opens` is judged against
the same run's `cold-restart`. No run had a wrong answer, a lost write, an unplanned election or a needless order.

## ab4949b

| Fault | `generated` | `java` | `java-3.3` | `go` | `rust` | `rust-generated` |
|---|---|---|---|---|---|---|
| `control` | 0.07–0.21 | 0.06–0.10 | 0.05–0.15 | 0.11–0.26 | 0.06–0.17 | 0.07–0.14 |
| `cold-restart`, write | 6.84–7.60\* | 5.60–6.52\* | 5.62–6.49\* | 6.70–7.75\* | 6.01–6.60\* | 6.03–6.68\* |
| `cold-restart`, read | 4.96–5.70\* | 3.82–4.24\* | 3.81–4.24\* | 4.26–4.84\* | 4.17–4.58\* | 4.17–4.62\* |
| `restart-large-opens`, write | 6.72–7.75 | 5.74–6.44 | 5.79–6.43 | 6.63–7.39 | 5.94–6.51 | 5.48–6.53 |
| `restart-large-opens`, read | 5.73–7.70\* | 3.93–4.76 | 4.02–4.75 | 4.50–6.18\* | 4.37–5.70\* | 4.52–5.84\* |
| `planned` | 0.14–0.30\* | 0.08–0.19\* | 0.08–0.20\* | 0.20–0.38\* | 0.13–0.24\* | 0.11–0.24\* |
| `kill` | 0.20–0.44\* | 0.15–0.27\* | 0.17–0.20 | 0.23–0.36\* | 0.17–0.39\* | 0.19–0.42\* |
| `pause` | 0.55–0.65\* | 0.41–0.51\* | 0.48–0.52\* | 0.58–0.70\* | 0.53–0.66\* | 0.51–0.63\* |
| `stuck-thread` | 0.41–0.43 | 0.34–0.36 | 0.34–0.38 | 0.38–0.47 | 0.36–0.38 | 0.36–0.38 |
| `dead-machine` | 1.41–1.55\* | >20 | >20 | >20 | >20 | >20 |
| `router-kill` | 0.18–0.26 | 0.12–0.23 | 0.14–0.18 | 4–5 fail | >20 | >20 |
| `rolling-restart` | 1.83–2.32\* | 0.53–0.60 | 0.58–0.82 | 0.92–0.99 | 0.65–0.72 | 0.58–0.69 |
| `open-burst` | 0.79–0.97 | 0.18–0.30 | 0.16–0.36 | 0.21–0.43 | 0.23–0.45 | 0.19–0.42 |

In the first run the host withheld processors for 132 core-seconds, against 7 to 31 in the other five. It has the slowest `control`, `cold-restart` and `kill`.

## 0.1.0

| Fault | `generated` | `java` | `java-3.3` |
|---|---|---|---|
| `control` | 0.04–0.10 | 0.03–0.10 | 0.03–0.03 |
| `cold-restart`, write | 8.30–8.76\* | 21.40–21.79\* | 19.77–23.73\* |
| `cold-restart`, read | 6.73–7.91\* | 19.24–23.96\* | 21.20–22.29\* |
| `planned` | 0.19–0.22\* | 0.13–0.18\* | 0.15–0.17\* |
| `kill` | 0.32–0.40\* | 0.10–0.11 | 0.10–0.12 |
| `pause` | 1.42–1.58\* | >30\* | >30\* |

## The cold restart

| Seconds from the start of the process | ab4949b | 0.1.0 |
|---|---|---|
| Checkpoint loaded | 2.1–2.3 | 3.3–3.5 |
| Log replayed | 3.6–3.9 | 4.8–5.3 |
| Coverage reached | 3.9–4.4 | 4.8–5.3 |
| Safe mode ended | 4.3–5.0 | 6.4–6.8 |
| Heartbeat p99, ms | 20–23 | 10–16 |
| Resident memory, GB | 10.0 | 9.9–10.0 |

Safe mode ends 1.4–2.3 s earlier, and 0.1.0 also waits 1 s for its unit's `RestartSec`. Yet the write outage of `generated` is only 1.2–1.6 s
shorter. So **the backlog drains more slowly than in 0.1.0**: in about 1.7–2.5 s, against about 0.8. The routers' CPU time and the shorter time for
JIT compilation are candidates, which were not separated; [0570](0570-where-a-restart-spends-its-processors.md) has the profile.

Java clients with Hadoop's defaults gain most in `cold-restart` and `pause`, and lose about 0.1 s in `kill`. `planned` shows no gain.
