# F51: a replica that returned after a restore moved the leadership nine times a second

Status: fixed

A model testing recovery found it. The replica was in `lost_replicas`, and its snapshot was ahead of the backup. The funding timeout then never expired.

**Cause.** Each leader saw a peer with a far higher applied index, and handed over. That index was of another history.

**Fix.** Only peers that have rejoined in the same history epoch count, and a replica in `lost_replicas` is not polled. Whatever else moves the leadership, a replica
now waits for at most three funding timeouts for one batch, summed over its terms.

**Cost.** None.

**Tests.** `lost_replica_that_returns_after_a_restore_causes_no_change_of_leader` and `repeated_terms_do_not_keep_funding_open`.
