# F128: two groups that are in flight at the close of a full batch change their order

Status: fixed

The model that fixed [F37](F37-full-batch-reorders-requests.md) noted it, and a test reproduced it.

**Symptom.** The later trade gets the lower number, so it can take the counterparty's limit first. Rows with one date, id and counterparty are not affected ([F105](F105-repeat-overtakes-queued-copy.md)).

**Cause.** The ledger refuses the first group, the batch closes, and the second group arrives. The node sent it before it learned of the refusal. A quota that frees between two groups does the same.

**Fix.** Under rules 5 the ledger remembers up to 256 sequences that it refused a member for lack of room (`admission/refused_groups.rs`), and refuses a higher one too. It does so only until that group has had four refusals,
so a group that never returns blocks nothing. The client knows of the first refusal by then, and repeats refused groups in order. The refusal is the same as the first group's, so the outbox sees no new state.
A group with one counterparty that exceeds that pair's quota delays only that pair: otherwise a waiting lane would make the node fence again and again.

**Rejected.** Refusing the later group only once: the test still failed, presumably because the client's hedge is a second copy. Refusing until the first group returns: a client that abandons it would be blocked. A group that names its predecessor ends the striping over gateways. One group in flight limits a member to 4,096 trades for each round trip.

**Cost.** A refusal is now part of the ledger's state, and a group can be refused although there is room, for at most 375 ms of back-off. A member without a refusal costs one lookup for each group. Earlier rules keep the bug (K39), and striped groups have no order.

**Test.** `groups_that_are_in_flight_at_the_close_of_a_full_batch_keep_their_order` (kairn-member); `group_that_would_overtake_a_refused_one_is_refused_a_few_times` and the two after it (kairn-ledger).
