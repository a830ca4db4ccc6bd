# A member whose replica lags

## Problem

A member is answered by the follower that it uses, once that follower has applied the command. A follower
that stalls, or has a slower processor, therefore sets the tail latency of a quarter of all trades, although
the command has committed and other replicas could answer.

## Options

| Option | Result |
|---|---|
| Shedding: replicas compare their mean latency twice a second, and a slow one asks a quarter of its members to move | Built first, and removed. It needs a second to act, so it does nothing for a stall. On saturated 1-core replicas each one in turn was the slowest: one follower got 5,558 packets a second and another 1,794, and every move cost a TLS handshake for the event stream. |
| Send every late command to the standby too | Not built. A stall of the whole cluster would double its load. |
| Send one late command to the standby, and move if it answers clearly first | Chosen. |

The member already holds a standby stream, and a repeated command applies once. The delay before a hedge
grows by a quarter with each hedge and shrinks by 0.5% with each answer. So it needs no setting: about one
command in 45 is hedged, on loopback, between sites or under overload.

The standby must win by a quarter of that delay. Without this margin both replicas would answer together after
a common stall, and half of all members would move. A member returns after 2 s, and that time doubles while the
lag recurs. Only from 8 s on does the event stream move too.

## Result

At 1,050,000 trades/s, single runs with spreading: ack p50 / p99 was 30 / 108 ms with shedding and 27 / 123 ms
with hedging instead. That is no gain by itself: a trace showed that the tail was then in the first batch, on
every replica at once (`capacity.md`). In the client's tests a replica that answers 300 ms late costs one
command 54 ms, and the next ones nothing.

A first version stopped counting a replica's silence once a hedge had moved the commands away, so the event
stream stayed with a dead replica for 2.5 s instead of 0.5. An existing test found that.
