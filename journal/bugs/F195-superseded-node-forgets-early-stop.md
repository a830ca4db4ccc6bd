# F195: a node that is superseded before it sends its early stop forgets the stop's id

Status: fixed

A model testing the fix of [F156](F156-old-disk-brings-back-early-stop.md) found it. That fix is incomplete. It pays nothing, and the window is a few round trips.

**Symptom.** As in F156, a node took `funding stop` while it waited for the cluster, crashed, and was copied. It then started, claimed its epoch, and was suspended by SIGSTOP. By the code, losing the network at that point does the same.
The member promoted its standby, stopped and resumed funding there, and failed back. A trade settled. When the first node later started on the copy, it stopped funding, and the next trade stayed pending.
That breaks M5 and M14. It is outside the limit in `docs/member.md`, because the node had discarded the stop and been promoted since. It showed in 3 of 3 runs, and in none without the suspension.

**Cause.** `send_early_stops` (`funding/early_stop.rs`) removes the file even if `send_policy_command` returned false because the node was superseded. Only `transfer_stop` calls `store_discarded_stops`.

**Fix.** A node that is no longer active after sending its early stops keeps their ids as discarded.

**Test.** `test_old_disk_does_not_bring_back_a_stop_of_a_superseded_node`. It suspends the node at a log line, so it could miss the window, but cannot fail for that.
