# A key rotation stopped a member's node

Status: fixed

**Found by** two models, under stress and following up leads.

**Symptom.** (a) After all replicas had been replaced, `rotate-key` left the node dialling only the removed ones. (b) A node that restarted while its rotation was in transit exited with "the key was replaced".

**Cause.** (a) A rotation starts a new node, with the `network.toml` that the process had read at its start. (b) The process looked for the new key before the start, and after a running node's failure, but not after a failed start.

**Fix.** The new node takes the replicas that the old one knew. A start that fails for a replaced key looks for the new key again.

**Cost.** None.

**Tests.** `a_member_rotates_its_key_after_every_replica_of_its_network_file_has_stopped` in `crates/kairn/tests/command_line/keys.rs`. Case (b) is `a_member_starts_although_its_key_is_replaced_after_it_has_looked_for_a_new_one`, which stops the search at a named pipe. It fails without the fix.
