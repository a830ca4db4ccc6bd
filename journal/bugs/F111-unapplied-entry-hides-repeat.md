# F111: an unapplied journal entry hides a repeated deposit, which is credited twice

Status: fixed

A model testing the fix of [K37](K37-deposit-credited-twice.md) found it. It needs a genesis before rules 4, and a repeat of a deposit that this machine's journal lacks.

**Symptom.** `deposit` refused the repeat, as intended. Then the ledger rejected a file with another reference and the same member, asset and amount. After that, the same repeat was credited.

**Cause.** `Journal::iter_deposits` returns every entry, and `find_possible_repeat` subtracts each from the credited deposits. Only the entries whose references the run repeats are checked
against the ledger. So an entry that was rejected, never arrived, or was lost in a restore explains a credit that is not its own.

**Fix.** Only an entry that is known to have applied in the current history epoch explains a credit. `deposit` writes the entry again, with that epoch, after an applied outcome; 0.5.0 can read that line.
For any other entry with equal terms, it asks the ledger first, and records the answer.

**Rejected.** Asking the ledger alone, which forgets an outcome after 256 commands, so that a daily deposit of one amount would always need `--new`. Matching entries with the history, which has no sequences.

**Cost.** One more write for each command before rules 4. An entry of 0.5.0, or from before a restore, that the ledger has forgotten explains nothing, so an equal deposit needs `--new`.

**Tests.** `an_unapplied_journal_entry_does_not_hide_a_repeat` and `a_journal_entry_explains_its_credit_after_the_ledger_has_forgotten_the_outcome`.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). The test is `a_possible_repeat_that_the_journal_does_not_confirm_is_refused`.
