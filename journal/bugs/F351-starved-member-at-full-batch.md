# F351: with a small `max_batch_trades`, heavy members starve a light one

Status: fixed

A model testing the fix of [F335](F335-conflict-behind-batch-allowance.md) found it. That fix did not cause it. It needs a `max_batch_trades` that two or three groups fill, far below the default. Trades only wait.

**Symptom.** With `max_batch_trades` of 2,000, four members kept 2,000 rows each in their outboxes. A fifth submitted 300 rows and one conflicting row. In 12 batches the network accepted 27,000 trades, and often fewer than ten of the fifth member's.
R16 says that members get equal shares. Rows were left after 12 batches in 10 of 13 runs, and in 6 of 13 with the program from before the fix of F335. Both programs also showed it with a limit of 10,000 and requests of 4,000 rows (1 run each).
With a limit of 50,000, every row was accepted within a batch (1 run of each program). Without the conflict flag it showed in 2 of 8 runs of those programs. Release 0.5.0 showed it in 1 of 9 runs.

**Cause** (from the code and the outbox's trace). At the ledger's limit, `limit_to_batch_room` (kairn-replica/src/leader/proposal.rs) lets every group through to be refused, which empties the fair queue.
The first retries after the `Freeze` then fill the whole batch, so the phase of each client's back-off decides, and not its share.
A conflicting row makes it worse: `split_main_groups` moves its member's rows to a lane, whose group has one row after each `BatchFull`. So the member gets one row for each race that it wins.

**Proposed fix.** Keep a lane's `max_group_rows` after a `BatchFull`, which refuses a group of any size alike. Equal shares would also need the leader to keep refused signers' turns across the close.

**Why it stayed open.** No fix was attempted. It would change how every refused lane retries, and the leader's queue, for a setting far below the default.

**Fix.** Under rules 6 a full batch defers only a member that has used its equal share.

**Test.** `tests/regressions/outbox/test_starved_member_at_full_batch.py`.
