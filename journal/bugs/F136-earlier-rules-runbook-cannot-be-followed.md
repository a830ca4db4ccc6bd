# F136: the loss runbook for earlier rules cannot pass its first step

Status: fixed

A model testing the fix of [F79](F79-backup-precedes-activated-rules.md) found it. That procedure had no test.

**Symptom.** Step 1 of "A ledger with earlier rules" has each member stop funding, revoke its caps and repeat its holds, and the operator resumes only once all have confirmed that (O10).

1. Rules 3, and a backup with a batch whose funding is open, which is a fifth of all backups while one member does not answer. `kairn funding stop` exits with 3 on each repeat, and tells the member to repeat it until it succeeds.
   The operator waits for that, and the stop waits for the operator. When the operator resumed anyway, the batch settled, including the purchase of a member that had not answered the call before the loss: its rebuilt node had answered it in step 4.
2. Rules 1. `hold` and `revoke` fail with `the request needs rules 2`, and no activation takes effect without the resumption. A lost hold cannot be repeated before a batch settles.

Both repeated in 2 of 2 runs, one of them on a network that 0.4.0 had created. The control, with rules 4, passes.

**Cause.** Before rules 4 a stop cannot withdraw an answer, so it waits until the answered batches have settled (`docs/member.md`, "Before rules 4 are active"). A node on an empty directory answers the open call at once, also during a restore's pause.
The node refuses every keyed command under rules 1.

**Fix.** The operator alone now reaches rules 5: it suspends every member, activates them, takes a backup, and restores that. The second restore resets the permissions, and the members follow the ordinary runbook.
The product did not change. A first version had only the suspension, and the members' steps by hand; [F154](F154-withdrawal-after-earlier-rules.md) ended it.

**Cost.** A second restore, and `suspend` and `reinstate` once for each member.

**Test.** `test_second_restore_gives_the_protections_of_rules_5`, for rules 1, 3 and 4.
