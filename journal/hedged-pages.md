# Funding calls and statements from two replicas

## Problem

A gateway read its members' events from one follower, its source. A batch waits for every member's answer, and finality counts until the last member has its statement,
so the slowest follower was on the critical path twice. In the [first run of target A](market-rules-6.md#target-a-first-run), in ms after the scheduled close:

| | Leader | Half of the replicas | The last |
|---|--:|--:|--:|
| funding calls published, median batch | 37 | 54 | 64 |
| the same, slowest batch | 64 | 56 | 92 |
| statements published, median batch | 247 | 289 | 318 |
| the same, slowest batch | 334 | 348 | 403 |

The leader's figures are sums of its steps. Each follower was the last in some batches, so the routing, which leaves a source after 3 s of a higher mean latency, cannot help.

## Options

A page is sealed for the cursor that it follows, and replicas end their pages at different indexes. A gateway therefore cannot merge two running subscriptions: after a page of one, the other must start again.
Only the last option was built. The others were rejected by the reasons given, without a measurement.

| Option | Why not |
|---|---|
| Two subscriptions at all times | It doubles the trade events, and every page restarts one of them. |
| A second subscription from just before each scheduled close | It doubles the statements, which are the largest pages, in every batch. The gateway would need the schedule. |
| Move all subscriptions to the first replica that publishes | Every gateway would choose the leader. A move drops the pages in flight, and a stall of the new replica would delay members whose source is healthy. |
| Ask a second replica for one page, only while the source is late | Chosen. |

## The design

A replica sends its state to the gateways as soon as it has published calls or statements, with their log index. If the source has not reported that index 10 ms after another replica, each subscription whose cursor is below it
asks such a replica for a single page. The source's subscription stays open. The first page that advances the cursor goes to the member, and the other request starts again from there. The hedge ends at the reported index, or when the source reports it.
An error, an empty page or silence from the second replica changes nothing for the member, so no new timeout is needed.

- **Cost.** Without a late source, two more small messages a batch on each link. With one, two `Open` commands for each hedged page, each with the verification of a grant. A page is sealed twice only if both replicas have it before the gateway has received either copy.
- **The 10 ms** keep the leader out of ordinary batches: a follower learns of a commit one message later. The value was not tuned.
- **The leader** is asked only if no follower has the index, and reports none while it does not send replies: on one core, or while its commits are slow.
- **Trust is unchanged.** The grant, the seal and the member's code are the same. A member has always accepted each page from any replica, if it follows its cursor.
- **Mixed releases.** The index is a new optional protobuf field, which a gateway of 0.6.0 ignores. A replica of 0.6.0 reports none, so it is neither asked nor hedged.

## Result

In virtual time, with messages of 1 to 2 ms and a source whose `Settlement` waits 400 ms whenever it has work, every call and statement reaches the member within 30 ms of a direct subscription at the leader.
Without the hedge, the same test fails at a lag of 326 ms. Without a slow replica, every page comes from the source. The test is `slow_source_delays_no_funding_call_and_no_statement`.

Real processes of both releases ran together: three new replicas and two of 0.6.0, three new gateways and one old, and 24 members of 0.6.0. One new follower was stopped for 60 ms in every 100.
Hedges won 87 pages, 86 of them at one gateway. All 36,000 trades settled, and the members' checks and the audit passed. The host was too busy for a comparison of latencies.

The gain on separate machines was not measured with this change. By the table, it is at most the difference between the last replica and the first, less about 15 ms for the delay and the request: some 10 to 20 ms for the calls, and 55 for the statements. That alone does not reach 250 ms.

A member that reads from a replica directly still depends on it ([K28](bugs/K28-slow-follower-delays-finality.md)). That includes a member that stripes over several gateways, from about 100,000 trades/s of its own.
