# F289: `replay --json` does not report rejected rows

Status: fixed

**Found by** a model testing the command line.

**How it showed.** With `--json`, a scenario with rejected rows printed the same kind of result as a clean one, and no warning. Only `acks.csv` showed them.

**Cause.** The fix of [F215](F215-progress-with-json.md) removed the warning from standard error, and the result had no field for it.

**Fix.** The result has `rejected` if any row was rejected. `backup`, the other command whose warning that fix removed, already has it in its result.

**Test.** `replay_writes_the_results_of_the_example_scenario` (kairn), whose scenario has one rejected row.
