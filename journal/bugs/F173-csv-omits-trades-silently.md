# F173: a CSV statement omits the trades that 0.4.0 stored, and does not say so

Status: fixed

A model reading the statements found it.

**Symptom.** For a batch that release 0.4.0 stored, a complete CSV statement lacked the settled trades. A reconciliation would take them for unsettled. The JSON form has `has_all_trades`.

**Cause.** The CSV had no row for that flag.

**Fix.** A `missing_trades` row follows the final trades.

**Test.** `csv_has_a_row_for_the_trades_that_release_0_4_0_did_not_store` (kairn-member). It rewrites one statement file in the earlier format.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). The test is `directories_of_format_1_open_whole_after_release_0_6_0`, on files that the old release wrote.
