# F492: one event is paid twice, by two records

Status: fixed

A model found it on real processes, before the command was released.

**Symptom.** A holder is paid, and sells its whole balance. The issuer requests another record, and the paying agent runs `kairn distribute` with the same event and that batch. The buyer is paid for the same units.

**Cause.** The command looked for earlier payments only under the ids of the new record's holders, and not among the queued rows.

**Fix.** It looks up the event's id for every member, and reads the outbox. It submits nothing if any payment is not one that this record gives.

**Test.** `tests/test_bond_life.py::test_event_is_not_paid_again_by_a_record_with_other_holders`.
