# F84: a delayed `promote` undid a later failback

Status: fixed

A model testing the member node found it. The node that the back office used became superseded.

**Cause.** The request did not say which node epoch it was to replace.

**Fix.** The [order token](F22-delayed-funding-resume.md) has the node epoch. A node claims the next epoch only if the ledger's is still that one.

**Two more cases.** `promote` on the active node claimed no epoch, so it did not stop another node's promotion that was in transit. With a valid token it now claims one, as at the
activation of rules 4. That delays the node's commands by a few round trips. A delayed `rotate-key` rotated again, after the member had copied the key to its standby. It now carries a token,
and is superseded by any rotation that began after that.

**Tests.** `delayed_promotion_undoes_no_later_one`, `promotion_of_the_active_node_makes_a_delayed_one_of_the_standby_stale`, `requests_apply_once_while_the_active_node_is_promoted_repeatedly`
and `delayed_key_rotation_does_not_replace_a_later_key`.
