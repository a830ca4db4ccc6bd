# F241: an `Instruct` sends the counterparty one event for each copy of a trade number

Status: open

A model testing the core suspected it, and another reproduced it on the in-memory cluster. No result is wrong, and no delay was measured.

**Symptom.** One `Instruct` with the same number 16,384 times puts 16,384 `CounterpartyInstruction` events in the counterparty's stream. Only the sender's byte quota limits the rate.

**Cause.** `Request::InstructEach` (`kairn-ledger/src/settlement/commands.rs`) sends a notice for each item that applies, also if it changes nothing.

**Why it is open.** Skipping copies changes a ledger result, and does not end the flood: a member with 16,384 pending trades gets the same rate by holding and releasing them in turn. That needs a quota on notices for each pair, which must never refuse a needed hold.
Skipping copies would also weaken a promise: the counterparty is told of each instruction, and an `Instruct` has the same events as separate commands (`docs/commands.md`). So it was not built.

**Test.** Under rules 6, a copy that changes nothing has no event, and the flood remains: `holds_and_releases_in_turn_do_not_flood_the_counterparty` (kairn-member) is expected to fail.
