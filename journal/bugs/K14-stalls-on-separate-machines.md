# K14: acknowledgements stall on separate machines

Status: open

**Found by** a model measuring release 0.5.0. See [the measurements](../measurements-0.5.md). No run on separate machines was repeated.

| How it showed | Cause | Test |
|---|---|---|
| All members waited 31 s after a power loss. | A replica serves only once it has replayed its log. Snapshots are due by bytes and batches, and not by the time that a replay takes. In virtual time, slow replicas answered after 1 s with one group in the log, and after 10.9 s with 100. | `wait_after_a_power_loss_does_not_grow_with_the_log`, expected to fail |
| Light members waited 25 s under overload. | Probably a member's savings in every lane, which [was fixed](../flow-control.md#the-light-members-acknowledgements) after that run. | `lanes_of_a_signer_share_its_savings_but_not_its_debt` passes |
| A replica that was still replaying won an election, which cost 1.7 s. | Raft elects by the log alone. A replica that is known to lag campaigns last, and one that wins hands over. | `lagging_replicas_win_neither_a_transfer_nor_an_election` and `leader_that_lags_in_applying_hands_over` pass |
| 2,048 members on 1-core replicas waited 10 s. | The load exceeded the capacity: the leader had no idle time. | none |

**Why it is open.** Each wait ends by itself, and no trade is lost or settled wrongly. A lower `snapshot_interval_bytes` shortens the replay only while the state is smaller than that.
More frequent snapshots of a large state would cost every batch, and were not measured.
