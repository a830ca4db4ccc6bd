# F215: with `--json`, a long audit, backup or restore writes progress lines to standard error

Status: fixed

A model testing backups found it. It is minor, and the mistake of F73 and F184.

**Symptom.** `kairn audit --json` wrote `  3% batch 1 of 31, 0 trades` and further such lines to standard error. I4 says that it holds only the error object, so a job that parses it after a failed run gets no JSON. Every run of over 2 s does it, which is every run on a
real history. It showed in 2 of 2 runs, and not in a run of under 2 s. `backup` and `restore` use the same code, and `backup` also prints its warning about the signers there.

**Cause.** `Progress::update` (`kairn/src/progress.rs`), and the `eprintln!` in `wait_for_current_signers` (`kairn/src/commands/backup.rs`), do not know `Output::is_json`.

**Fix.** With `--json` there is no progress, also in `replay`, which omits its warning about rejected rows too. The backup's warning is the field `warning` of its result.

**Tests.** `test_long_audit_writes_no_progress_with_json` and `test_backup_warns_if_its_signers_have_no_majority`.
