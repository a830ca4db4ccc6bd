# Three sites

## The question

Kairn has never run across sites on separate machines. One host cannot play target G: 950 member nodes at 200,000 trades/s need more cores than it has, and its emulated links carry a few thousand packets a second.
So, on the smallest cluster that can: with G's replicas, round trips, rate and backlog, and the members on a few large machines, what breaks, and where does the time go before and after the leader's site is lost?

## The first run

Five 8-core replicas without AVX-512 (2, 2, 1), six 4-core gateways, the dealer on 8 cores, and 949 members on eleven 8-core machines, spread over the sites. `market` at 200,000/s for 18 batches, after a backlog of 10 million, seed 31, with no LTO.
The servers of a site with two replicas were cut off in batch 12, and a survivor restarted 60 s later. The members' checks and the replicas' digests passed.

| | Measured | Target |
|---|--:|--:|
| Ack p50 in a batch without a fault, ms | 74 to 91 | |
| Ack p99 in those batches, ms | 117 to 1,606, and once 5,833 | 250 |
| Finality p99 in those batches, ms | 770 to 1,454 | 2,000 |
| The longest gap in acknowledgements, at the restart | 9.9 s | 15 s |
| Ack p99 in the batch of the restart | 23.6 s | |
| A replica's processor time a trade | 19 to 22 µs | |

- **The leader was on the lone site,** 20 ms from every other replica, because the highest id campaigns first. A commit took 24.6 ms, and a gateway's round trip 56. So the lost site was not the leader's.
- After the restart the dealer missed two funding calls, although it was funded, and its acknowledgements took 25 s to recover.
- `load verify` failed without a verdict: its parallel reads saturated a link, one connection was reset, and it did not resume. It now subscribes again from its cursor.

## The leader's placement

Each replica estimates the latency that it would give as leader, and sends that in its answers to the polls that replicas already exchange. The leader hands over to one that is clearly better.

| Choice | Why |
|---|---|
| The estimate is the round trip to a quorum, plus the mean round trip to all voters. | After the loss of a large site, every survivor's quorum is equally far. The mean then prefers the site that has two replicas, and presumably more gateways. Replicas do not know their distance to the gateways. |
| A distance is the shortest round trip of the last one to two minutes. | The leader is the busiest replica, so by recent samples every follower looks better, and the leadership would circulate under load. The failure detector's two samples were rejected for that reason. |
| The gain must be 5 ms and an eighth. | Round trips between the machines of one site vary from 1.5 to 3.6 ms, which moves the estimate by up to 4 ms. |
| It must last 20 s, or 1.5 s in a new network. | A replica that keeps crashing must not attract the leadership. |
| A replica that led in the last ten minutes is no candidate. | It may have handed over for a slow disk or a stall. This also bounds the transfers at four in ten minutes. |

Ordering the campaigns by the estimate would save the second election after a loss. It was not built: the order by id is what keeps simultaneous campaigns from disrupting each other.

## A gateway's source

Gateways were divided evenly among the followers, so on these sites half of them read every reply and event across a link of 20 ms. Each now pings the replicas on its links once a second, and keeps to the followers
within 8 ms of the nearest, unless those apply the log more slowly than the distance costs. A unary call would have been simpler, but a replica buffers such a request before it knows the caller.
