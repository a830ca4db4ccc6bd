# F426: a replaced node's queued trade settles after a bulk instruction at the new node

Status: fixed

A model testing the automatic takeover found it.

**Symptom.** A trade was `queued` with one copy when its node crashed. The standby took over, and a `cancel` or `hold` for the counterparty succeeded there, with a count of 0. The trade then settled:
with `[peer]` as soon as the old node ran again, and without it at that node's next takeover. It also settled at that takeover after the new node had rejected its id with other terms.

**Cause.** A bulk instruction named the trades that the active node knew, and the ledger kept nothing for the counterparty.

| Option | Verdict |
|---|---|
| The old node drops its rows | `queued` promises that they will be sent. |
| Each node applies the bulk instructions in its stream to its own rows | A copy can reach the active node before its sender has read the instruction, and a dropped row leaves no event. |
| The ledger keeps the instruction's version for the pair, and compares each row of an earlier node epoch with it | Chosen. It covers every path of a row, and the result is in the stream. A member without such an instruction pays one lookup for each group. |

**Fix.** `InstructCounterparty` precedes the selection of the known trades. Three further paths needed a change:

- A row can match a trade that the counterparty submitted after the instruction. It now holds that trade, and is sent whole, because a match by number has no version.
- A row that a starting node took has no epoch, and got that of a later claim. Unless that node claims at once, the row now gets the last version of the directory's last epoch.
- The old node drops a row if a later epoch's row with its id was rejected, as a linked node already did.

**Tests.** `tests/regressions/standby/test_queued_row_after_takeover.py`, and the auditor's random histories.
