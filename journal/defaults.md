# Defaults, and the removal of a member

## The close-out

A suspended member could withdraw, and its trades could be cancelled only with its own key. A declared default is a suspension with two more rules.

- **An earlier request to cancel does not complete at the declaration.** That would need a scan of all trades in one entry, and would cancel on a request that was made under other facts. The counterparty repeats it.
- **Both parties get an event for each such trade.** A member's node stops at a statement that cancels a trade without its consent. A broadcast of the default would have made the books repeat the ledger's rule, and store who is in default.
  They now accept the event only if the counterparty has asked and the member is suspended.

## The removal

Keys are in `Admission`, and balances in `Settlement`, which runs later. So no single step can test "no balance" and revoke a key.

| Option | Result |
|---|---|
| `Settlement` decides, and the key stays valid | Rejected: a removed member could still connect, and `Admission` would not know to refuse its reinstatement. |
| The command line checks the balance | Rejected: the operator cannot read balances, and a quorum could strand assets. |
| The request blocks deposits, and the next close reports the empty accounts with its totals | Chosen. Those totals are the one thing that already flows back. `Admission` counts each pair's pending trades itself, the unmatched ones too. |

A request is decided once, and lapses if it fails. One that stayed would make `Admission` wait for every close, since it may not pass late totals while a removal depends on them.

## The console

It inferred one default for the whole network from the last 60 reports, so overlapping and long defaults were wrong. `Settlement` now keeps each member's last default in its snapshot: two batches and a flag.

- Only the first round of exclusion starts one, so a victim of the cascade has none.
- A batch without an exclusion does not end it while a trade that has failed is parked, or a defaulter could end its own by a hold (F75). A trade that is parked only by the counterparty's suspension does not count, or the victim would be named.
  That needs a count for each pair, which is derived from the parked trades.
- Under `market` nearly every member is short of some security in every batch. The page therefore ranks declared and suspended members first, and then by value.
