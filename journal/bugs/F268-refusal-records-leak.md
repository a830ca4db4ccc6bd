# F268: a waiting lane fills the ledger's refusal records, which turns off the fix of F128

Status: fixed

A model testing the fix of [F128](F128-groups-in-flight-at-close.md) found it. It needs no fault, and is minor.

**Symptom.** Three counterparties were at their quota, each with a queued trade. After 32,000 further commands of the member, groups behind a full batch overtook each other as under rules 4: 9 and 12 times in 25 requests of three groups, in 2 of 2 runs.
After no or 7,500 commands they never did. It breaks "While the network refuses a group, the later ones wait behind it" (`docs/member.md`). By the code, one defaulter suffices after 65,536 groups or commands.

**Cause.** By the code: once the sequence window has passed a lane's refused group, `sign_rejected_again` (`kairn-member/src/outbox/state.rs`) signs it under a new sequence, without a fence.
`RefusedGroups` (`kairn-ledger/src/admission/refused_groups.rs`) keeps the old record until a fence, or until a group with that counterparty passes. At 256 records, `record_refusal` recorded nothing, so `check_order` refused nothing.

**Fix.** A full table evicts its lowest sequence. A client has at most 256 sequences in flight, so that record is of a group that it has replaced or abandoned.

**Cost.** None.

**Test.** `abandoned_groups_do_not_end_the_order_of_later_ones` (kairn-ledger).
