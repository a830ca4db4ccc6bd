# What limits 10,000 members and 10,000,000 trades a second

Nothing here was run at that size. Every figure is a measured cost, multiplied. The costs are those of 2,000,000 trades/s on five 8-core replicas, and of
320 to 2,048 members on 1-core replicas ([the measurements](measurements-0.5.md)).

## One replica

| Resource | Measured, per trade | At 10,000,000/s | Limit on these machines | Reached at |
|---|--:|--:|--:|--:|
| disk writes | 85 bytes | 850 MB/s | 200 to 230 MB/s | 2,500,000/s |
| all threads | 1.6 to 2.0 µs | 16 to 20 cores | 8 cores, of which the tunnel takes one | 3,500,000/s |
| `Admission`, one thread | 0.20 to 0.25 µs | 2.0 to 2.5 cores | 1 core | 4,000,000/s |
| `Settlement`, history and the index, one thread each | 0.17 to 0.20 µs each | 1.7 to 2.0 cores each | 1 core | 5,000,000/s |
| received bytes | 30 to 35 | 330 MB/s | 230 MB/s | 7,000,000/s |
| memory of the batches in flight | 150 bytes | 15 GB | 32 GiB | 20,000,000/s |
| stored for the retention window | 29 bytes of index | 1 TB an hour | | |

The workload's bursts are 1.8 times its mean, so a low latency ends at a little over half of each rate. A larger machine removes the first two limits and the
received bytes. It does not remove the four single threads, so **about 4,000,000 trades/s is the limit of this design on any machine** with such cores.

## Members

A member's cost is its groups. An active member sends one in each tick, which is 83 a second, and each adds about 150 bytes to the log.

| Cost | Measured | With 10,000 active members |
|---|---|---|
| groups | about 10,000 a second from 320 members at 40,000 trades/s | 830,000 a second, with 12 trades each. They add 125 MB/s to the log. |
| gateways | a core for 30 to 40 members, and 1.9 µs a trade | about 300 cores, so 40 machines of 8 cores. The limit of 64 gateways holds. |
| bundles | one from each gateway in a tick, to every replica | 3,300 a second. An 8-core replica took 2,700. |
| the close | a call, an answer and a statement for each member. On one core, finality was 0.5 s with 320 members, 1.5 s with 1,000, and 4 s with 2,048. | 15 to 20 core-seconds, and 10,000 answers within the funding timeout |
| agreements | one for each ordered pair. Provisioning took 9 s with 320 members, and 46 s with 2,048. | 100 million, which needs a default agreement in place of a row for each pair |
| cash edges | a triangular matrix for each netting thread | 50 million cells a thread, which needs a sparse table |

Gateways scale out, so members stop at the last three rows first. `MAX_MEMBERS` is 2,048 for that reason.

## Dividing one replica among machines

The three stages divide by different keys, so the division needs one exchange of data.

| Part | Divided by | Why that is enough |
|---|---|---|
| the log | nothing | The leader orders only manifests, which name bundles by digest. The gateways already send the bytes to the followers. They would send each bundle to one machine of each replica. |
| preparation, `Admission` and the index | the pair of parties | Duplicates, agreements and matching concern one pair. A member's sequence window spans its pairs, so it stays with the log. Trade numbers come from ranges that the manifest assigns. |
| netting of securities | the instrument | It is already sharded so among threads, and its result does not depend on their number. |
| netting of cash | the pair | These sums stay where the trades were admitted. |
| history | the submitter | A counterparty's stream already refers to the submitter's group. |

Each admitted trade goes once to its instrument's machine, as 32 bytes: 320 MB/s in all, or 40 MB/s for each of eight machines.

Exclusion does not divide, because excluding a member changes the positions of its counterparties in every instrument. But it has at most 17 rounds, and each needs
only the set of members that are short, which is 1,250 bytes. A round is then a broadcast and a gather, so 17 take about 70 ms at a round trip of 2 ms. Readmission
adds trades back one at a time against shared cash, and would either stay on one machine or become a different rule. It concerns only excluded members' trades.

The result's digest would be a tree over the machines' digests. A replica is lost when any of its machines is, so eight machines fail eight times as often as one.
Recovery would have to replace one machine from the peers' machines with the same keys, and that is the larger part of the work.
