# The floor of an acknowledgement

## Problem

The limit for an acknowledgement was an estimate: six idle one-way hops and one idle fdatasync, 7 ms on the small virtual machines. Identical runs on those
machines had a p99 of 111 and of 210 ms, and the hypervisor took up to 46% of single machines. So a latency could be compared neither with that
estimate nor with a run of another hour. `kairn load floor` measures the limit on the same machines, under the same schedule.

## Design

These choices were made by reasoning; only the chosen one was built and measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Event loop | One thread and one edge-triggered poller for each node | Tokio: its timers round up to a millisecond, which is a seventh of the estimate. A thread for each connection: one more wake-up at each hop. |
| Timer | `ppoll` on the poller's descriptor, with a timer slack of 1 ns | `epoll_wait` has a timeout in milliseconds. Spinning takes a 1-core machine from its network stack. |
| Follower's sync | In the event loop: read everything, write, sync, answer | A thread of its own adds two wake-ups. |
| Leader's sync | On a second thread, which wakes the loop only if a commit waits for it | In the loop, it would stop all forwarding for each sync. |
| Acknowledgement | The cumulative number of durable bytes | With ids, each hop would decode trades. |
| Start | The leader broadcasts it; both ends of a latency are on the member's monotonic clock | A Unix start time needs agreeing clocks to keep the bursts aligned. |
| Addresses | `kairn init` writes a `floor.toml` for each node, with the client's own choice of gateway | Real members learn the gateways from the ledger, which the floor must not need. |

## Measurements

One host, loopback, six cores, 320 members and five replicas; one run each. The other 26 cores were compiling (load average 99), and shared the disk.

| Submissions a second | Layout | Ack p50 / p99 / max, ms | Send delay p50, ms | Sync p50 / p99, ms |
|--:|---|--:|--:|--:|
| 2,000 | one process, 2 gateways | 1.7 / 10.5 / 20 | 0.07 | 0.41 / 3.3 |
| 80,000 | one process, 10 gateways | 3.7 / 30.8 / 87 | 0.19 | 0.33 / 3.2 |
| 80,000 | all 10 gateways on one core, all 5 replicas on two, members on three | 1.8 / 15.1 / 51 | 0.03 | 0.28 / 0.9 |
| 77,500 (`market`), half an hour later | one process, 10 gateways | 8.3 / 30.0 / 61 | 0.61 | 0.38 / 4.9 |

In one process, over 20 busy threads share the six cores, and the send delay shows it. In the third row the gateways' core was 97% busy, 93% of that in the kernel, and still kept up: a busy hop finds more at each read, so it batches by itself.

## Limits

- Sending at once maximises the number of packets. Where a packet is expensive, as through a tunnel, a system that waits and batches could beat this floor.
- The real path answers from a follower, and so does not return through the leader. The floor's does, as the estimate assumed.
- The dealer uses one gateway here. A real client stripes over up to eight at high rates.
