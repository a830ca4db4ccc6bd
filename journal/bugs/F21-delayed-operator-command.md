# A delayed operator command undid a later one

Status: fixed

**Found by** three models: testing the operator's tools, recording requests under faults, and following up leads about recovery.

**Symptom.** `reinstate` stalled in transit and exited with 3. `suspend` then succeeded. When the first command arrived, the member traded again, in about half of the trials.
Two concurrent `operator parameters` lost a confirmed change in 23 of 60 trials.

**Cause.** The ledger orders a signer's commands by sequence, but each process added a random gap to the next free one. `parameters` also sent nothing for unchanged values,
and otherwise sent all values as it had read them, without a condition.

**Fix.** A command of the operator or a recovery key takes the last of the 64 sequences after the highest, which is read when the process starts. The next command thus consumes
the sequence of one that is still in transit, under any rules. A live process that finds its sequence consumed moves down in its range, so it stays below whatever overtook it,
and gets `Superseded` only for the same subject. `parameters` always sends, and makes one attempt, so it applies only to the values that it read.

**Rejected.** Taking exactly the next sequence, and a new one after a collision: a stalled process with a long timeout would sign again and override the later command. Failing at every
collision would break scripts that suspend several members at once. Moving down is not enough for `parameters`: a third process could read the values before the lower command applied.

**Cost.** Two more queries for each command. `parameters` exits with 1 if any other command of the operator applies while it runs. More than 64 commands at one time fail.
A delayed command of 0.5.0 still has its random gap.

**Tests.** `a_delayed_command_of_the_operator_stays_below_a_later_one` and `an_exclusive_command_is_rejected_after_any_other_of_the_operator` in `kairn-client`;
`a_change_of_parameters_is_always_sent_and_undoes_no_concurrent_one` in `kairn`.
