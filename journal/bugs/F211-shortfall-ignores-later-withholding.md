# F211: the shortfall ignores what was held, released or suspended since its batch

Status: fixed

A model found it, checking two leads on the fixes of [F68](F68-held-trade-in-shortfall.md) and [F151](F151-held-shortfall-before-rules-4.md).

**Symptom.** A buyer with 30 had rolled purchases of 100 and 70. During a pause, the first was held, and then the seller was suspended. `/v1/pending` kept the shortfall of 140, and the warning `uncovered` stayed,
while the wait reasons and the projection followed. Without a pause, a suspended counterparty's newest trades counted for up to four batches. It breaks I17 and C33.

**Cause.** The books computed the shortfalls once for each statement, from the stream, which has no counterparty's suspension.

**Fix.** The books keep the last batch's cover, and a restart rebuilds it from the stream. The API nets the rolled trades that can settle now, with the directory's suspensions, against that cover (`books/rolled_trades.rs`).
That also gives the whole shortfall under rules 3 and earlier, and the amount without readmission after a restart. With a daily limit, a batch's cap is at most its own purchases, so the policy's limit stands in for such a cap.

**Rejected.** Storing the cover in the checkpoint, which release 0.5.0 could then not read. Using the present balance: a deposit would make a chain that no batch has tried look like one with a short counterparty ([F186](F186-unrelated-shortfall-hides-another.md)).

**Cost.** One scan of the rolled trades after each batch, instruction or suspension. It runs on a snapshot, outside the books' lock, and is cached, so [F193](F193-status-scans-rolled-trades.md) does not return. The node keeps one more copy of its balances.
If a node restarts after a batch that did not carry the backlog, and that batch had a manual authorisation, the shortfall uses that cap until the next batch.

**Tests.** `test_shortfall_follows_holds_and_suspensions_during_a_pause`. `shortfalls_follow_holds_and_suspensions_at_once_and_are_the_least_deposits` compares seeded histories under rules 3, 4 and 5 with a model after every step,
also after a restart, and checks that the amounts settle the trades and that one unit less does not. `cap_that_only_sufficed_for_its_batch_causes_no_shortfall`.
The seeded test failed for each of three undone parts: the holds, the suspensions, and the cover after a restart. The last test failed without the policy's limit.
