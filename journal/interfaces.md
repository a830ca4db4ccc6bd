# The member interfaces with 10 and 1,000,000 trades

## Problem

A back office uses the command line, HTTP or Python. Each must answer at once for a few trades, and
must not fail or fall far behind the others for a million.

## Method

`benchmarks/time_interfaces.py target/release/kairn --trades N` starts five replicas and six member
nodes, with 10-second batches. For each interface, one buyer stops funding and submits N trades with
36-character ids, in about 1,600 instruments. Once they have rolled, it reads all pending trades, its
balances, all events, and the JSON statement, which then lists N pending trades. The script checks the
trade counts of the submissions, pending lists and events. The audit covers the command line's N trades,
after they have settled. HTTP is `curl`, which parses nothing. Python's time includes building a
dataclass per trade.

**The times are upper bounds, and the two runs do not compare.** Everything shared one 32-core machine
with compilers and other clusters, at a load average of 80 to 170. Steps that did not change differ by up
to 4.5 times between the runs with a million trades. Run 1 is before the changes below, and run 2 after.

| interface | step | 10, run 1 (ms) | 10, run 2 (ms) | 1,000,000, run 1 (s) | 1,000,000, run 2 (s) |
|---|---|--:|--:|--:|--:|
| command line | submit | 53 | 165 | 7.44 | 15.88 |
| command line | trade | 54 | 215 | 0.06 | 0.20 |
| command line | pending | 43 | 314 | 6.70 | 17.47 |
| command line | balances | 89 | 163 | 0.08 | 0.23 |
| command line | events | - | 184 | - | 19.61 |
| command line | statement | 105 | 363 | 3.65 | 16.45 |
| command line | verify | 115 | 229 | 1.80 | 6.19 |
| command line | audit | 119 | 785 | 3.06 | 9.80 |
| command line | audit trade | 125 | 852 | 2.76 | 8.35 |
| HTTP | submit | 41 | 76 | 9.29 | 12.10 |
| HTTP | trade | 38 | 258 | 0.14 | 0.20 |
| HTTP | pending | 18 | 169 | 7.00 | 8.51 |
| HTTP | balances | 28 | 115 | 0.29 | 0.68 |
| HTTP | events | 29 | 218 | 9.01 | 8.57 |
| HTTP | statement | 44 | 148 | 6.98 | 6.23 |
| Python | submit | 8 | 36 | 30.23 | 17.41 |
| Python | trade | 15 | 26 | 0.03 | 0.03 |
| Python | pending | 1 | 2 | 20.06 | 14.42 |
| Python | balances | 23 | 4 | 0.01 | 0.01 |
| Python | events | 56 | 26 | 28.24 | 19.99 |
| Python | statement | 34 | 278 | 8.60 | 5.58 |
| Python | verify | 87 | 209 | 12.77 | 13.15 |

Verification is offline, so HTTP has none. CPU time depends less on the load. One run with 1,000,000
trades, before the change to Python, gave these seconds:

| step | wall | client CPU | member node CPU | CPU per replica |
|---|--:|--:|--:|--:|
| command line submit | 8.9 | 2.6 | 2.4 | 2.0 |
| command line pending | 6.5 | 3.8 | 1.7 | 0.2 |
| command line events | 5.8 | 2.5 | 1.6 | 0.4 |
| Python submit | 15.7 | 7.4 | 2.7 | 2.5 |
| Python pending | 7.3 | 4.2 | 2.1 | 0.1 |
| Python events | 7.8 | 4.9 | 1.4 | 0.4 |

## Gaps, and what was done

1. **The command line could not read events.** `kairn events` now prints them page by page, from a cursor.
2. **The command line could not write a large day's CSV statement.** The node asks for such a day in
   parts, and the batch range was accepted only with `--json`. It now applies to both forms.
3. **Python's submission was the slowest step.** The client and the node took turns. The client now builds
   the next request while one is in flight. Three alternate runs of each, on one cluster, took 11.5, 11.4
   and 12.3 s before, and 7.8, 8.6 and 8.6 s after, of which 5.5 to 7.4 s are Python's own CPU time.
   A second request in flight was not tried, because the order decides between trades with the same id.

The first guess was that Python's decoding made it slow. Per trade, decoding a result takes 1.2 us,
against 3.1 us to build and validate a `Trade` and 1.4 us to encode it. Half the wall time was waiting.

Not done: `msgspec.Struct` decodes an event in 1.0 us, and a dataclass in 4.0 us. The client keeps
dataclasses, which callers already know. Pages of events and pending trades are not prefetched.

The first version of the script never finished. A member of a test network holds only some of the
instruments, so trades in the others rolled without end. It now trades what the seller holds.

## 64-bit amounts in JavaScript

`clients/python/tests/amounts.mjs` settles a trade of 2^53 + 1 with Node.js 20's `fetch` and `JSON.parse`.
The amount is exact in the events, the transfer and the statement, and so is a balance above 2^59. An
amount sent as a JSON number is refused. The only JSON numbers in the API are batch, member and asset ids,
counts, times and the format version.

## Bulk submission at 300,000 trades/s

`time_interfaces.py --submit-runs 3`, with five replicas, six member nodes and the client on twelve reserved cores
of a busy machine, and data in memory. Every run has new random ids, and instruments with Zipf popularity.
"Before" is f735e81, two runs, half an hour earlier. The runs are in order; the first meets cold processes.

| interface | 10 trades (ms) | 1,000,000 before (s) | 1,000,000 after (s) | trades/s, median |
|---|--:|--:|--:|--:|
| `kairn submit` | 17, 39, 38 | 5.83, 3.79 | 3.33, 2.96, 2.50 | 338,000 |
| HTTP, one request | 18, 39, 39 | 4.14, 4.48 | 3.93, 2.34, 1.78 | 428,000 |
| Python | 8, 28, 29 | 6.48, 6.10 | 3.08, 2.87, 2.66 | 348,000 |

Ten trades wait 20 ms for others unless the node was idle, which explains the first run of each.

A request passes its stages in turn: parsing, the cluster's answer, the response. At the cluster's 1,000,000
trades/s and about 1 us of JSON work, that allows about 500,000 trades/s for one request in flight. Clients
keep to one, because the order decides between rows with the same id.

- **Node.** axum's `Json` tracks the path of every field for its error message, and each amount was copied into a
  `String`. A body is now parsed without tracking, and again with it only after an error. The HTTP row shows the
  gain of the node's changes alone.
- **Command line.** It parses the file on all cores, and encodes the next request and decodes the last response
  while one is in flight. Not measured apart from the node's gain.
- **Python** was the worst gap, and its own CPU was the limit. The earlier choice of dataclasses is reversed for
  `Trade` and `TradeResult`, which are now structs that the garbage collector does not track. Per trade, building
  fell from 2.91 to 0.59 us and decoding from 2.23 to 0.36 us, and a request without retries skips 0.3 us of
  merging. The building thread also yields the interpreter lock every 500 trades; that was not measured alone.

## Release 0.5.0

[The measurements](measurements-0.5.md#interfaces) have the figures. The nine submissions of 1,000,000 trades through each interface took these seconds.
In each group of three, the first two went to one cluster on a tmpfs, and the third to a new cluster on disk.

| interface | round 1 | round 2 | round 3 |
|---|--:|--:|--:|
| `kairn submit` | 1.75, 1.62, 0.86 | 0.89, 0.82, 0.87 | 1.64, 1.37, 1.45 |
| HTTP | 0.99, 1.42, 1.07 | 0.95, 1.00, 1.05 | 1.69, 1.41, 1.50 |
| Python | 2.73, 3.17, 2.47 | 2.81, 2.51, 2.83 | 3.68, 4.26, 3.63 |

- **Repeated ids.** `kairn submit` checks a whole file before it sends anything. In a profile, its hash table of keys took 230 of the 415 ms of the main thread.
  The parsing threads now hash each key, and the main thread sorts the hashes in 17 ms. It builds a table only if two are equal. The whole command was not timed
  against the earlier version on a quiet host.
- **The spread between runs** is probably page faults. On a busy host, clearing new pages was 56% of the nodes' samples in a first submission of 2.7 s, and under 6% in
  the fifth, of 1.4 s. The quiet runs were not profiled.
- **A stall of 7 s** in one trial looked like a fault of flow control. The pair had reached its quota of 3,000,000 unsettled trades, and waited for the next batch.
- **Not done: `kairn verify`** is the slowest step of a reconciliation. 58% of its time is serde_json's reader, which takes one byte at a time from a stream. A faster one needs
  the whole file mapped, or a splitter of our own in front of the verifier.

`kairn status 2>&1 | head -1` aborted during an outage, because `eprintln!` panics on a closed pipe. No test had closed standard error.
