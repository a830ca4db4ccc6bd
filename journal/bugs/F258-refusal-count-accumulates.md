# F258: a group that has waited behind four full batches overtakes a refused one

Status: fixed

A model testing the fix of [F128](F128-groups-in-flight-at-close.md) found it. It needs rules 5, an overload, and no fault or gateway. It is minor.

**Symptom.** One request of 50,000 trades waited behind full batches. A later group got lower numbers than earlier ones, by up to 15 batches, so it could take the counterparty's limit first.
It breaks "While the network refuses a group, the later ones wait behind it" (`docs/member.md`). With batches of 20 ms it showed 3 to 9 times in 400,000 trades, in 4 of 4 runs, and always at the eighth or a later group of its request.
With requests of three groups it never showed, although it does under rules 4. It also showed with batches of 100 ms on a busy host. The window is that of F128: a close between two groups in flight.

**Cause.** `RefusedGroup::refusal_count` (`kairn-ledger/src/admission/refused_groups.rs`) counted every refusal of a group, including those for its own lack of room, and never fell.
After each close the client sends all waiting groups together, so each gets one refusal per batch. From the fifth batch on, `check_order` let it pass, and also forgot all earlier groups.

**Fix.** Only the refusals of `check_order` count, and the count restarts when an earlier refused group passes.

**Rejected.** Restarting it at each refusal for lack of room: while others fill every batch, a group behind an abandoned one would never reach four.

**Cost.** A group behind an abandoned one gets its four refusals also after a long wait, so at the longest back-off, 3.2 s.

**Test.** `long_wait_does_not_let_a_group_overtake_a_refused_one` (kairn-ledger).
