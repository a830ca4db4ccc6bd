# The FIX acceptor

A dealer's back office sends up to 12,000 trades/s over one FIX connection. The connector may add 5 ms at the median, and after a crash at any
point no trade may be lost or doubled, and every status must be sent at least once.

## A library, or our own session layer

| Option | Finding |
|---|---|
| A wrapper of QuickFIX | Puts a C++ library and its threads into the one binary. We use QuickFIX as the independent peer of the test instead. |
| `quickfix-tokio` 0.2.0 | Pure Rust, with an acceptor and TLS, and declares Rust 1.85. It is at its second minor release. |
| `ironfix-engine` 0.5.1 | Has an acceptor, which its documentation seeds with sequence numbers from the caller. |
| `easyfix-session` 0.11.13 | Has an acceptor, and a long series of releases. docs.rs counts under a quarter of it as documented. |
| **Our own state machine** | About 600 lines without I/O, and 250 for the store. |

The three crates were judged from their documentation, and were neither built nor measured. What decided is that we need one atomic commit of the
inbound number, the report and its answer, with one sync for many messages. That is the core of a session layer, and we saw no interface for it.

## What is durable, and when

| Option | Syncs before an AR | Weakness |
|---|---|---|
| Sync the report, submit it, sync the answer | 2 | A second sync: 0.4 ms here, and several on a network disk. |
| Store only answers, and let the peer resend the rest | 1 | A peer that resets at logon resends nothing, so an accepted trade gets no AR. |
| **Write the report, submit it, and sync both before the answer** | 1 | Only a power loss *and* a reset can drop a report. It has no AR, so its sender repeats it. |

Only the last was built. A repeated submission is a duplicate by date and id, so nothing doubles. Requests to the member API overlap, but two
instructions for one trade never do: otherwise a repeat after a crash could cancel a trade that was reported after the cancellation.

FIX has no receipts, so a reset also loses the ARs that were in flight. Replaying all since the last reset would repeat a whole day. The connector sends a
TestRequest within a second of any answer, and its Heartbeat confirms all before it. A ResendRequest voids the outstanding ones, since that peer had a gap.

A first design stopped reading while the peer did not read. That deadlocks with an engine that resends from its reading thread, so the connector now
disconnects at 64 MiB of unread answers, which are on disk anyway.

### Faults

QuickFIX 1.15.1 sent 150,000 reports at about 7,000/s, and validated every answer against its `FIX44.xml`. It rejected none.

| Fault | Trades in the statement | Reports with an AR | Repeated ARs |
|---|---|---|---|
| 8 kills of the connector | 150,000 | 150,000 | 0 |
| The same, with a reset at each logon | 115,255 | 115,255 | 22,821 |
| The network and the node paused for 18 s, `HeartBtInt` 5 | 150,000 | 150,000, on one connection, in 99 MB | 0 |

QuickFIX discards its unsent messages at a reset, which is why that run has fewer trades.

The store cannot tell a damaged record in its last segment from a torn one, and drops all from there on, with a warning.
Unless the peer resets at logon, it then refuses the lower sequence numbers.

## Unknown tags

A list of dangerous tags cannot be complete, as the CSV reader showed. So the standard's tags are a closed set, and an unlisted one rejects the report.
User-defined tags are skipped: venues add many, and none has a meaning that Kairn agreed to. The amount is never computed from a price, which would need
a rounding rule and a bond's conventions.

## Latency

`cargo run --release --example fix_latency` offers a fixed rate, and times each trade from its scheduled moment. `api` submits the same trades directly, once a
millisecond. Three replicas, two member nodes, the connector and the client shared 6 cores and one virtual disk (append and sync: 0.4 ms, p99 1.6 ms), under
rules 5, without LTO or TLS. The other 26 cores and the disk were busy with builds, which explains the spread. Runs alternate, and times are in ms.

| trades/s | seconds | API p50 | API p99 | FIX p50 | FIX p99 | added at p50 |
|---|---|---|---|---|---|---|
| 12,000 | 10 | 3.5 | 6.0 | 6.1 | 12.0 | 2.6 |
| 12,000 | 10 | 4.7 | 12.2 | 11.5 | 122.4 | **6.9** |
| 12,000 | 10 | 6.2 | 18.7 | 6.1 | 20.6 | -0.1 |
| 12,000 | 4 | 4.1 | 8.8 | 5.5 | 13.3 | 1.4 |
| 12,000 | 4 | 4.8 | 10.9 | 7.0 | 23.5 | 2.2 |
| 12,000 | 4 | 4.6 | 8.6 | 6.1 | 19.3 | 1.4 |
| 100 | 5 | 4.8 | 7.2 | 5.9 | 22.6 | 1.2 |
| 60,000 | 5 | | | 16.0 | 51.7 | |
| 100,000 | 3 | | | 10.9 | 29.6 | |

Under rules 6, with 10 s batches and a load average of 120 to 170, eight alternating pairs of 10 s at 12,000 trades/s added 3.7, 2.7, 3.6, 4.3, 2.6, 3.6, 4.0 and 2.6 ms
at the median. The API's own median was 5.8 to 7.6 ms, and FIX's p99 20 to 78 ms.

The limit is one sync and two loopback hops, about 0.5 ms. The rest is probably the 1 ms between batches, which the timer rounds up, and the wait for a sync
that has already started; neither was timed by itself. The connector took 0.8 cores at 12,000/s and 1.1 at 100,000/s, in under 60 MB. At the lower rate
half of that is the kernel, mostly waking threads, and parsing is about 3%.

Fewer threads were the obvious guess, and did not show a gain. With one worker, the three pairs added 1.9, 3.0 and 0.7 ms, at 0.6 cores; with two, 7.3, 1.3 and 3.6 ms,
while the API itself took 7 to 11 ms.
