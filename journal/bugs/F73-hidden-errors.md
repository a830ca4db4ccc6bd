# F73: three failures that hid their cause or left a wrong output

Status: fixed

Models testing the member node, recovery and the scenarios found them.

## A failed write of the outbox (fixed)

On a full disk the node stopped with "first_index is 17, expected 0", and no log line had the file or the cause.

**Cause.** A submission's flush discarded its error, and lost its records. The next append then failed on the gap.

**Fix.** The outbox keeps its first failure, and wakes the periodic flush, which stops the node with that error.

**Test.** `periodic_flush_reports_the_cause_of_an_earlier_failed_write`.

## A failed replay (fixed)

After a malformed row in `events.csv` or `balances.csv`, `replay` exited with 1 and left the previous run's `report.json`.

**Cause.** It loaded the scenario before it prepared the output directory. So did `simulate`.

**Fix.** Both remove the old report first.

**Test.** `malformed_file_is_refused_with_its_name_line_and_cause` now replays into the directory of an earlier run.

## `backup --json` wrote a log line (fixed)

**Cause.** The backup read its chunks through the catalog of a replica, which logs a damaged chunk as one to copy from a peer.

**Fix.** A backup checks and replaces its files directly, and logs nothing.

**Test.** `a_repeat_completes_an_interrupted_backup_and_silently_replaces_damaged_files`.
