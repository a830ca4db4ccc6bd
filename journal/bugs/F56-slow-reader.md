# One auditor that stopped reading blocked history reads, or exhausted memory

Status: fixed

A model testing under stress found both. One unread `ReadHistory` call blocked every history read of its replica. 4,000 unread subscriptions took it past 4 GiB.

**Causes.** A response that has no window is not polled, and it kept its turn in the pacer's queue. And calls were counted, not bytes.

**Fix.** Every read waits for its permits in a task of its own, which also covers checkpoints. Each party has a budget for the sum of its streams' largest pages: 16 MiB, or 256 MiB for an auditor.
Beyond half of it pages are smaller, and beyond all of it a call that needs a large page ends with `UNAVAILABLE`.

**Rejected.** Releasing a page's bytes once it is sent: the call's encoding buffer keeps its size.

**Limit.** Answers to single requests, such as the 2 MiB of a backup's read, are bounded only by the limit on open calls.

**Tests.** `unread_history_call_blocks_no_other_reader`, `pages_of_one_party_are_limited_in_bytes`.
