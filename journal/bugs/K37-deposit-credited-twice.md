# A repeated deposit was credited twice on a network from 0.4.0

Status: fixed

**Found by** a model reviewing release 0.5.0; one following up leads reproduced four cases.

**Symptom.** A deposit from before rules 4 was credited again when it was repeated from another machine, or without the journal, also after the activation. So was any file that 0.4.0 had credited.

**Cause.** The ledger has no reference for those deposits. Only one machine's journal has, and 0.4.0 kept none.

**Fix.** The history does have their terms. On a network whose genesis precedes rules 4, `deposit` counts the issuer's movements without a reference, and subtracts those of its journal.
It refuses a row whose member, asset and amount equal one of the rest, and says why. `--new` declares it a further deposit. A repeat also cancels an unapplied journal entry instead of
sending it, so that it passes the same check: another machine may have repeated it meanwhile.

**Limit.** Before rules 4, two machines are not ordered. If one's command is still in transit when the other compares, both apply. Closing that needs both to take the same sequence,
and two different deposits with equal terms would then have equal bytes, and be credited once. Rules 4 have the ledger's references for it.

**Cost.** On such a network, each run reads the history up to the issuer's first deposit with a ledger reference, from two replicas of 0.5.0 or later. An amount that was deposited
before the activation needs `--new` from then on, unless the journal has it. `--new` also skips that read.

**Test.** `a_repeat_without_the_journal_is_refused_before_and_after_the_activation_of_rules_4` in `crates/kairn/tests/command_line/operator/deposits.rs`.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). `deposit` refuses to run before rules 4, which ends the limit above. The check remains, and its test is `a_possible_repeat_that_the_journal_does_not_confirm_is_refused`.
