# F427: the close-out of a split trade stopped the counterparty's node

Status: fixed

A model testing `declare-default` found it before a release.

**Symptom.** After a declared default, the counterparty ran `kairn cancel` with the id of a split trade. Its own node refused every replica's events with `cancelled without its consent`, and exited.
`kairn cancel --counterparty` worked, because it names the children.

**Cause.** The books accept `CancelledInDefault` only after a request to cancel that trade. For a child, that request is the event `ChildInstructed`, which the ledger emitted after the child's other events.

**Fix.** `ChildInstructed` precedes them, in the ledger and in the auditor.

**Test.** `tests/regressions/instructions/test_close_out_of_split_trade.py`.
