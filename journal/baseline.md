# The baseline

Later versions are measured against commit `8c22387`, tagged `baseline`. It is the first commit on
which `kairn bench --rate 40000 --batches 6` settled 2,400,000 trades from 320 members over 60,000
instruments on five replicas, with every member's record checked and a full audit. `kairn simulate`
did the same from files that `examples/generate_scenario.py` wrote.

| Run | Settled | Ack p99 | Finality p99 | Per replica |
|---|--:|--:|--:|---|
| `bench`, on a 32-core machine at load average 93 | 2,400,000, at 39,367/s | 1.3 s | 3.7 s | 30 CPU-s, 0.9 GB |
| five 1-core machines, members on one 8-core machine with their data on its disk | 2,326,680 of 2,400,000 | 10.8 s | 29.5 s | 37 to 41 CPU-s, 1.4 GB |
| five 8-core machines at 1,000,000/s, 3 batches, members' data in memory | 30,000,000, at 968,265/s | 422 ms | 1.9 s | 93 to 105 CPU-s, 1.9 GB |

The first row's latencies say more about the machine than about the code; `peak.md` has the baseline on
a quiet one. The other two rows are single runs of a build a few commits later, before any tuning.

What was right from the start, and needed no rewrite: the two stages, signed groups in the compact
encoding, array-based netting, and one `Environment` through which the simulation runs the real code.
What was wrong: the cost of small messages (`grouping.md`) and of fresh memory (`memory.md`).
