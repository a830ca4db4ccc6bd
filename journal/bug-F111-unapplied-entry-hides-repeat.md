# F111: an unapplied journal entry hides a repeated deposit, which is credited twice

Status: open

A model testing the fix of [K37](bug-K37-deposit-credited-twice.md) found it. It needs a genesis before rules 4, and a repeat of a deposit that this machine's journal lacks.

**Symptom.** `deposit` refused the repeat, as intended. Then the ledger rejected a file with another reference and the same member, asset and amount. After that, the same repeat was credited.

**Cause.** `Journal::iter_deposits` returns every entry, and `find_possible_repeat` subtracts each from the credited deposits. Only the entries whose references the run repeats are checked
against the ledger. So an entry that was rejected, never arrived, or was lost in a restore explains a credit that is not its own.

**Proposed fix.** Subtract only the entries that are known to have applied: append a line to the journal after an applied outcome, with its history epoch, or check each entry with equal terms.

**Test.** `test_rejected_journal_entry_does_not_hide_a_repeat` in `tests/known_issues/test_deposit_journal.py` is expected to fail.
