# F128: two groups that are in flight at the close of a full batch change their order

Status: open

The model that fixed [F37](bug-F37-full-batch-reorders-requests.md) noted it, and a test reproduced it.

**Symptom.** The later trade gets the lower number, so it can take the counterparty's limit first. Rows with one date, id and counterparty are not affected ([F105](bug-F105-repeat-overtakes-queued-copy.md)).

**Cause.** The ledger refuses the first group, the batch closes, and the second group arrives. The node sent it before it learned of the refusal. A quota that frees between two groups does the same.

**Proposed fix.** A group names the sequence of its predecessor, and the ledger refuses it until that has applied. That is new state in the ledger, and it ends the striping of groups over gateways.
One group in flight would need no new rule, but limits a member to 4,096 trades for each round trip. Neither was built.

**Test.** `groups_that_are_in_flight_at_the_close_of_a_full_batch_keep_their_order` is expected to fail.
