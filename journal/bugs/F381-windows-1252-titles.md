# F381: a file in Windows-1252 hides a future date, and its columns cannot be ignored

Status: fixed

A model comparing the closed schema with 0.6.0 found it. No release has it. The same files in UTF-8 do not show it.

**Symptom.** A trade was accepted under `Value date 2140-02-09` with a no-break space. `--ignore-column Händler` did not match its column, and the correct title `Total: 1250 €` refused the file.

**Cause.** The fallback to Windows-1252 was deleted, so each such byte became U+FFFD.

**Fix.** The fallback is restored.

**Test.** `kairn::titles_and_column_names_may_be_in_windows_1252`.
