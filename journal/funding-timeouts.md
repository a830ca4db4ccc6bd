# The funding timeout under repeated faults, and for late members

## Problem

Five replicas ran on three sites, with eight members at 3,200 trades/s, batches of 10 s and a funding timeout of 2 s. Two ordinary faults defeated the timeout:

- [F359](bugs/F359-funding-never-closes.md): the links between the sites dropped for 1.2 s in every 6 s, and one member was dead. No batch settled for 68 s.
- [F361](bugs/F361-late-member-delays-every-batch.md): one member stalled for 2.6 s at each close. Every batch took 2.2 s.

`kairn_coordinator::funding` has the rules. None of its state is in the ledger, so they need no new rules version.

## Repeated interruptions

A single outage must keep its 8 s, which are three timeouts to reconnect and a whole one to answer: a member on a silent replica needs 2.5 s just to notice that.
Only the last option was built. The other figures are computed for the fault above, in which the network served for about 4 s of every 6 s.

| option | the batch is final after | why not |
|---|--:|---|
| Close after 8 s of service in total | 14 s | It is late, and each new leader would start again. |
| Grant the time to reconnect once, by the clock | 10 to 12 s | A long second outage would use it up. |
| Make that time proportional to the outage | 6 s | It changes what a single outage gives. |
| **From the second interruption, close after 6 s of service, or after 4 s if half of the members answered 2 s ago** | 7.9 s, measured | Chosen. |

Followers count too. That run went through ten elections, and with a count for each leader the bound would have been five times as long.
A follower sees only whether it serves itself, so it counts up to 0.7 s of each outage as service. No running member was excluded.

## Other timers that a repeated fault restarted

| timer | effect | change |
|---|---|---|
| The time since the last `Freeze`, which limits a batch after clocks were ahead | Each term restarted it, so with an election in every interval no batch froze. | It continues across terms. |
| The watchdog's check of 5.4 s | Each loss of the majority restarted it, so a leader that had stopped applying stayed while a link flapped. | Steps without a majority are skipped. |
| The certificate timeout, and the one for an unconfirmed clock | A new term restarts them. | None: a new leader is what they ask for. |
| The stall that is taken out of the timeout | Every poll still counts 100 ms. | None. |
| A pause | It restarts the timeout. | None: only the operator pauses. |

The gateways' and the members' timers were not examined.

## Late members

The first proposal halved a member's timeout after each late answer, and restored it after timely ones. That can starve a member for ever. An answer after the close is
rejected, so one that needs 1.5 s would never be timely again once its timeout was 1 s. So the shorter timeout ends by itself, after 4, 8 and then 16 batches.
A member that never answers costs 2 s in one batch of 17, and 0.5 s in the others.

The network's delay is kept out in three ways. The log decides who has missed a close, so a slow commit changes nothing. A miss counts only if half of the members answered
within a quarter of the timeout, and nothing interrupted the batch. And the shorter timeout starts when the last of the other answers has been applied.

In one run of F361's fault, the four batches took 2.3, 2.4, 0.9 and 0.9 s, on a host on which an undisturbed one took 0.4 s. A new leader starts without the counts, which costs two whole timeouts.
