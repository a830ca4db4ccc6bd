# Limits of the HTTP servers

## Problem

Release 0.4.0 served the console and the member API with no limit on connections or time. `clients/python/tests/test_limits.py` shows each result on that release.

- 4,146 idle connections without a token used all 4,096 file descriptors. The next file write failed, and the node exited.
- A submission reserved memory by its declared size before it read anything. A chunked one reserved 384 of 512 MiB, so one that stalled blocked the next for ever.
- The node read and parsed a whole body before it counted the trades, and its errors quoted the input.

## Connections

| option | why not |
|---|---|
| A semaphore before `accept`, or tower's concurrency limit | Anyone can fill it, so the node lives but nobody can reach it. |
| Timeouts alone | 4,146 connections arrive in a few seconds. |
| The gRPC server's table, which closes the oldest unauthenticated connection of the busiest address | Chosen. It only had to become generic. |

The first two were rejected by reasoning, and not built. Timeouts come from hyper (headers), tower-http (bodies) and tokio-io-timeout (writes).
An idle timeout does not end a transfer of one byte a second, so a request also has 10 minutes in all. The servers no longer speak HTTP/2: with one request per
connection, the limit on connections bounds the requests too.

The first version kept the default listen backlog. Its flood test took up to 23 s, against 16 s for the whole file with a backlog of 4,096.

## Submissions

| option | why not |
|---|---|
| A smaller body limit | Requests of 1,000,000 trades are documented. |
| `serde_json::from_reader` on a blocking thread | A stalled upload holds the thread, and one string can still be 300 MiB. Not built. |
| Decode 256 KiB at a time, and keep only the resolved trades | Chosen. serde parses each trade, and a small state machine reads the punctuation between them. |

Memory is now reserved as trades arrive, so a stalled upload holds only what it sent. A request that finds the budget used is refused, since waiting with a part of it could deadlock.

| input | 0.4.0: peak memory, response | now |
|---|---|---|
| a 300 MiB string | 1,567 MiB, 300 MiB after 6.2 s | 25 MiB (24 when idle), 135 bytes after 0.3 s |
| 2.2 million trades | 1,382 MiB | 282 MiB |

These are single runs of release builds, on a shared 32-core machine. The second input cannot be told from a valid request before its 1,000,001st trade.

One valid request of 1,000,000 trades with 36-character ids, in three alternating runs with one replica:

| | seconds | the member node's CPU seconds | its peak MiB |
|---|---|---|---|
| 0.4.0 | 3.69, 2.63, 2.92 | 3.41, 2.38, 2.45 | 724, 745, 735 |
| streaming | 2.37, 2.67, 3.54 | 2.33, 2.60, 2.91 | 354, 400, 400 |

The machine's load average was about 45, so the times show no difference, and would hide one of 20%.
