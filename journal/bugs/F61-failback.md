# F61: a failback left a call unanswered, or no active node

Status: fixed

Models testing the member node, clients' records and the runbooks found three cases.

| case | cause | fix |
|---|---|---|
| A node that was promoted again did not answer the open call. | The funder remembered an answer that was lost with its node epoch. | An answer counts only in its epoch. |
| After a failback, an old copy of the directory started superseded. | Each promotion drew a new node id. | A superseded directory keeps its id, if its path and machine id are the same. A standby on a copy still gets a new one. |
| After the runbook for a stolen key, the node was superseded. | The thief's node had claimed an epoch. | The runbook has `kairn promote`. |

**Rejected.** Starting active after any `RecoverKey`: a node that the member's own standby had replaced would then take over too.

**Tests.** `node_that_is_promoted_again_answers_the_call_whose_answer_was_lost` and `old_copy_of_the_directory_starts_active_after_a_failback`. The runbook's case was rerun
with a copy of its script that has the new step.
