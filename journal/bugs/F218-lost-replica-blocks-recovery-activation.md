# F218: a lost replica blocks the activation in the recovery of a ledger with earlier rules

Status: fixed

A model testing restores suspected it, and the model that fixed it reproduced it.

**Symptom.** A backup of 0.5.0 was restored on two of three replicas. Step 2 of "A ledger with earlier rules" failed with `replica 3 has not reported support for version 5`, and `remove-replica 3` was refused because settlement is paused.

**Cause.** The procedure lacked a step. The ledger is right to refuse: it cannot know that the replica is lost.

**Fix.** The step now has the operator remove that replica with `--force` first. With it, the activation and the second restore succeeded on real processes.

**Test.** None: no code changed.
