# F157: on a cloned machine, an order token from before the takeover stays valid

Status: fixed

A model testing the fix of [F113](F113-token-from-before-first-role.md) found it. That fix does not cover the case.

**Symptom.** A second node started during an outage, on a snapshot of the running node's directory, with the same path and `/etc/machine-id`. That is so for a cloned VM, and for two containers
of one image or without that file. It issued an order token. The original then confirmed `funding stop`. The second node took over, and a delayed `PUT /v1/funding` with that token lifted the stop.
That breaks C27 and M4, and `docs/member-api.md` says that a takeover makes every token stale. It showed in every run. With the copy at another path, the request gets `stale_order_token`.
The test uses a mount namespace for the second machine, so it needs root or a user namespace.

**Cause.** `has_run_in_epoch` (`last_run.rs`) concludes from `Disk::compute_location_digest` that the process of the previous epoch has ended. That digest has only the machine id and the path, which a clone shares.

**Fix.** Those tokens stay valid only if `last-run` records that the process of the previous epoch stopped in an orderly way. Only that process sets the flag: a copy that runs as a standby and stops does not.

**Rejected.** The boot id and the lock file's inode: a VM that is cloned with its memory shares those too.

**Cost.** After a crash, a command that waits for the node's start fails with a stale token, and its caller repeats it. Submissions renew their token by themselves.

**Test.** `token_of_a_starting_node_is_stale_on_a_clone_with_the_same_path` (kairn-member). It puts back the running node's files, and so needs no namespace.
