# F302: two checks of input files differ from the documents

Status: fixed

A model comparing the input files of 0.5.0 and 0.6.0 found it. Minor.

**Symptom.** Both showed in every run.

1. `kairn submit` refuses a whole file that follows `docs/cli.md` of 0.5.0, and that 0.5.0 accepts, if an extra column has a future date of the instrument: `first_call_date`, `ex_date` or `next_interest_date`.
   So does a local time after midnight (`booked_at`), or an account such as `10-12-2040`. `docs/cli.md` has the new rule, but the upgrade table of `CHANGELOG.md`, which lists the newly refused files, omits it.
   So a member's unchanged job submits no trade after the upgrade.
2. `docs/cli.md` says that `hold`, `release` and `cancel` send nothing if an id has a space at either end, or a spreadsheet has rewritten it (I6). A cancellation file with `T2 ` or `2.02701E+13` is sent:
   the other rows are cancelled, and that row gets "the member has no such pending trade" while its trade settles.

**Cause.** 1: `ExtraColumns::is_future_date` (`kairn/src/input/columns.rs`) applies to every column of the kind `Other`, and `classify_word` exempts only maturities, coupons, redemptions and dividends.
2: `parse_reference` (`kairn/src/commands/back_office/instruction_file.rs`) calls `TradeId::new`, not `parse_trade_id`.

**Fix.** 1: The usual dates of an instrument (call, put, ex, record, interest, reset) may be in the future, and the changelog's upgrade table names the rule. Other columns with a future date still need `--ignore-column`.
2: The row's failure now names the spelling. The file is still sent, as in 0.5.0: a trade of 0.4.0 can have such an id, and refusing a file of holds would leave every trade in it unheld. `docs/cli.md` had claimed the refusal only since these commands joined its list, and now states the difference.

**Test.** `the_failure_of_a_padded_or_rewritten_id_names_its_spelling`, and the last case of the test of extra columns in `input_files.rs` (kairn).
