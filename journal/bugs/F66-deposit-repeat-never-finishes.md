# The repeat of a deposit exited with 3 for ever

Status: fixed

**Found by** two models, testing the clients and recovery.

**Symptom.** After 256 other deposits, the repeat with `--sequence N` never completed an interrupted file. Before rules 4, neither did the repeat of only the last of ten deposits that a restore had lost.

**Cause.** Both resent a sequence outside the signer's window, and took `SequenceOutsideWindow` for an unknown outcome.

**Fix.** From rules 4 the references make a new sequence safe, so the command takes one. Before that, a journal entry above the ledger's next sequence cannot have applied, and its rows are sent as new.
An entry below the window is still unknown before rules 4, as the manual says.

**Cost.** None.

**Test.** `a_repeat_finishes_although_its_sequence_is_outside_the_window` in `crates/kairn/tests/command_line/operator/deposits.rs`.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). `deposit` refuses to run before rules 4. The case of a lost journal entry is in `the_journal_decides_each_repeat_of_its_references`.
