# K15: a replica on an old memory image, or a majority on old disks, can lose an acknowledged trade

Status: open

**Found by** a model reading the records of release 0.5.0.

**How it showed.** A process that is resumed from a snapshot of its virtual machine skips the rejoin, and has forgotten its later votes and entries. If every holder of an entry returns
with an old disk, the network continues without that entry.

**Cause.** In both cases no running replica has any trace of the entry.

**Why it is open.** With old disks on every holder the entry no longer exists, so no fix is possible; a member node that had the acknowledgement stops. A resumed process
cannot know that it was resumed. Its peers narrow that case by what they remember of it ([rejoin](../rejoin.md)), but a peer that never saw its later state cannot.

Take three replicas, of which Q is cut off. In one execution P is paused, the leader dies, and P and Q must elect a successor (A4). In the other P runs on, commits an entry with the leader, and is then put back to the moment of that pause.
P and Q have the same memory, disks and messages in both. These were considered, and none was built:

- **Rejoin after each long silence.** A pause and one dead replica would then stop the network, as in [K7](K7-restarted-majority-waits.md). The image also restores the clock that measures the silence.
- **Comparing the clocks of P and Q.** It shows a pause, which both executions have, and a wrong clock looks the same.
- **A generation id from the hypervisor.** It differs between the two, but only some platforms have one, a checkpoint of a container has none, and its notification races with the first vote.
- **Committing only on every replica.** One slow replica would stop settlement.

**Fixed part: the counterparty.** It had received the trade, refused the next statement, read its stream again without the trade, and stayed ready. A trade that one wrong replica invents looks the same,
and must not stop a member. So after a refused page the node reads the unconfirmed part of its stream again from the replica that had sent it (`received_trades.rs`). It stops if that replica no longer sends a trade, and the ledger lacks it.
It remembers only the last trade of each page, because a loss takes a suffix of the log. Confirming each page at a second replica was rejected: it doubles the reads of every member.
A counterparty that restarts, or whose replica does not answer, has no such evidence, and continues.

**Tests.** `counterparty_stops_when_old_disks_have_lost_a_trade_that_it_received` and `trade_that_only_a_wrong_replica_sends_does_not_stop_the_node` cover that part. `test_trade_survives_old_disks_of_all_replicas` in `tests/known_issues`, and `replica_resumed_from_a_memory_image_does_not_vote_for_a_stale_log`, are expected to fail.
The second gives a restarted replica the state of Rejoin that its image had.
