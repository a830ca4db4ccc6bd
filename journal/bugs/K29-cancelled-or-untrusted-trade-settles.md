# K29: a cancelled or untrusted trade settles after a restore

Status: fixed

**Found by** a model checking the promises across restores.

**How it showed.** After a restore, a trade that its submitter had cancelled while unmatched matched on resubmission and settled. Another settled under a trust that had ended after the backup, and a third under a trust that was granted only after it.

**Cause.** The surviving log is the same with and without the lost commands, and the ledger went on with the backup's permissions. Only the order of a manual procedure protected members.

**Fix.** Under rules 5, `BeginEpoch` turns trusted agreements into matched ones and turns every funding switch off. Until settlement resumes, each new trade is unmatched. A member that does nothing
therefore pays and delivers nothing, also for a surviving trade whose hold was lost. Under any rules, the member node follows an incomplete cancellation with a hold, until a batch of the new epoch has settled.

**Rejected.** Converting the agreements alone leaves the later trust: the buyer can repeat it before the seller resubmits. A conversion by the member node comes too late if the counterparty starts first.
Letting the submitter cancel a matched trade alone would break the rule that a cancellation needs both parties.

**Cost.** After a loss, both parties resubmit each trade, and each member sets its trust again and runs `kairn funding resume`.

**Limits.** A backup from before rules 5 gets only the hold; docs/backup.md has a longer procedure for it. Trades that leave a member no net debit need no funding. If both parties resubmit a cancelled
trade, resume funding and repeat no cancellation, it settles: nothing that survived tells it from a live one.

**Test.** `trust_binds_again_only_when_it_is_granted_again_and_settlement_has_resumed` (kairn-ledger); `an_incomplete_cancellation_holds_its_trade_only_until_the_network_has_recovered` and `a_member_that_repeats_nothing_pays_nothing` (kairn); `restore_with_missed_steps` in tools/rehearse_runbooks.py.
