# F363: a row that cancels a trade settles as a new one

Status: fixed

**Symptom.** An export keeps its own column, such as `Action`. A row with `Cancel Buy`, `TradeCancel` or `Reversal of ...` settled as a second trade, with exit code 0.

**Cause.** The reader compared the whole value of an unknown column with a list of English words.

**Fix.** An unknown column refuses the file. A mapping can list the values that it may have ([input-files.md](../input-files.md)).

**Test.** `an_undeclared_column_or_a_malformed_name_refuses_the_file` and `one_mapping_serves_several_commands`.
