# F426: a replaced node's queued trade settles after a bulk instruction at the new node

Status: open

A model testing the automatic takeover found it.

**Symptom.** A trade was `queued` with one copy when its node crashed. The standby took over, and a `cancel` or `hold` for the counterparty succeeded there, with a count of 0. The trade then settled:
with `[peer]` as soon as the old node ran again, and without it at that node's next takeover. It also settled at that takeover after the new node had rejected its id with other terms.
It did not if the new node had rejected the same row.

**Cause.** A bulk instruction names the trades that the active node knows, and the ledger keeps nothing for the counterparty. In 0.6.0, the old rows waited for a `kairn promote`, before which `kairn queued` showed them.
Now no person acts in between.

**Why it is open.** `queued` promises that the trade will be sent, so the old node cannot drop its rows. Both promises need a record for each counterparty in the ledger, with the instruction's version.
Until then, the manual says to start the old node on an empty directory if such a trade must not be sent.

**Test.** `tests/known_issues/test_queued_row_after_takeover.py`.
