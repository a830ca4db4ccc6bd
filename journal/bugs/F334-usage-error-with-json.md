# F334: with `--json`, an invalid argument is reported as plain text

Status: fixed

A model testing the command line found it. It is minor.

**Symptom.** `kairn withdraw EUR 12.50 --json` exits with 2, and writes three lines of text to standard error. So does every other error of the argument parser, such as a missing argument.
I4 promises that standard error then holds only `{"error", "is_outcome_unknown"}`, and the other error with code 2, a missing `--idempotency-key`, has that form. A script that passes on its data's amounts fails while it parses the error. It shows in every run.

**Cause.** `main` (`kairn/src/main.rs`) calls `Cli::parse`, which prints and exits before `--json` is known.

**Fix.** `exit::report_parse_error` prints the parser's message as JSON if `--json` precedes any `--`. Help and the version stay text.

**Test.** `kairn::an_invalid_argument_is_reported_as_json`.
