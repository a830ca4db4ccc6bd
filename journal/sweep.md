# The end-of-day sweep

## The problem

A member wants its cash above a threshold redeemed after the day's last batch, once, and in that day's statement. But the last batch's certificate completes that statement, and a statement has only the
withdrawals from before its `CloseFunding`. So no command that follows the day's last settlement can be in it.

## Options

They were compared by reasoning, and only the chosen one was built.

| Option | Once, across a takeover | In the day's statement | Verdict |
|---|---|---|---|
| The node withdraws after the last batch, with a request key for the date | yes | never | It lands in the next date's. |
| The node withdraws before the last batch closes | yes | if the node is up | It cannot take that batch's receipts. |
| A closed batch follows the last open one, and the node withdraws in between | yes | if the node is up | A takeover takes 8 s of those 10. |
| The ledger sweeps inside the last open batch | yes | yes | A withdrawal precedes a statement's transfers, so every reader of a statement would need a new field, and the close a new reservation. |
| A closed batch follows, and the ledger withdraws at its `CloseFunding`, by a threshold that the node has registered | yes | yes | Chosen. |

A closed last batch already existed, after an outage over the cut-off, and the sweep is an ordinary withdrawal in it. So statements, `kairn verify` and the issuer's movements did not change.
The books accept a sweep only if it leaves exactly the threshold that the member signed.

**The cost.** While any member has a threshold, every member's statement is complete one interval later, and a day that opens at the previous cut-off loses that interval. Other networks have no such batch.

**A mistake of the first version.** It kept the threshold through a loss of data. The first batch after the resumption would have ended the restored day again, and redeemed cash that the central bank had paid out for the lost sweep.
A restore now removes the thresholds, and a node registers its own only after an open batch of the new history has settled. At first any batch sufficed ([F493](bugs/F493-restored-day-is-swept-again.md)).
