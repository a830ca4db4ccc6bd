# F344: a promoted node serves books that lack the member's confirmed commands

Status: fixed

A model testing the member API under failovers found it. It needs only a planned failover. It is a variant of F67.

**Symptom.** The active node confirmed an `authorise`. The standby was then promoted, and after that call had returned, its `/v1/balances` answered 200 with the earlier standing cap.
I17 promises that reads show the member's own commands as soon as they are answered, "or get 503 until they do". It is a race: the test showed it in 4 of 9 runs, in 1 to 8 of their 20 failovers, and in 0 of 6 runs with a projection before the read.
A run with random faults under rules 4 also read a balance from before a confirmed withdrawal. A back office that compares the books with its records after a failover can take such a command for lost, and repeat it under a new key.
The duration was not measured. By the code, it is the standby's lag behind the stream.

**Cause.** The claim in `kairn-member/src/role.rs` waits for `cursor >= claim_index` only if `was_active`, so a standby's promotion is answered before its books reach the claim.
`Context::is_acting` includes that condition, but `are_books_readable` (`api/freshness.rs`) checks only `is_ready`, which a standby has had since its start.

**Fix.** `are_books_readable` also requires that the cursor has reached `claim_index`, and the promotion waits up to 2 s for that before it answers.

**Cost.** A promotion takes up to 2 s longer. A promoted node whose books lag answers reads with 503 until they reach its claim.

**Test.** `member::promoted_node_serves_no_read_before_its_books_reach_the_claim`. The finder's race passes too.
