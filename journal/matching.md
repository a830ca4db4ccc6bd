# Matching, conflicts and shared trade ids

## The problem

A counterparty swapped quantity and amount, and took a million units for one cent, although the member had submitted the right terms. The node's defence, one
`Hold` per trade without an own record, stopped all funding above 2,048 such trades.

## Where an unmatched trade waits

| option | why not |
|---|---|
| Outside the batches, numbered only when matched | The acknowledgement has no batch, and members need a second kind of pending trade. |
| One entry per trade in the map of holds | Tens of bytes a trade, and every close scans the whole map. |
| **Like a held trade, marked in a sparse bit set** | Chosen. Two bits a trade when they are dense, and a close reads only its own batch's blocks. |

A batch with an unmatched trade is netted a second time at its close, and funding waits for every answer, as with a hold. With matched agreements that is nearly every batch. Its cost has not been measured.

Only `Settlement` knows whether a conflicting trade can still be held, so it answers those groups. The first version stored their whole outcome, which is up to 25 MB a member
for groups of duplicates with one typo. It now stores the held rows only.

The conflict flag is one byte after the command. A new command variant would have been skipped silently by every reader that matches `SubmitTrades`.
The flag also turns on the rejection of padded ids. Rejecting them always broke the scenario format, which allows any printable id.

## One id, several pairs

Two index entries per trade, one for each party, would double the largest file set. The first trade with an id keeps its single entry, and only a later one
between two other members gets one per party. Those keys are looked up in a second round, only for ids that occur with more than one pair.

A member can still learn that its counterparty has used an id with somebody else, because that trade must be rejected. It is the last rule, so each wrong guess is an accepted trade that the counterparty sees.

## The cost for ordinary trades

Under cachegrind, the second batch of `ledger_cost` (400,000 trades; the generator included) takes 6,456 million instructions under rules 4, and 6,393 million
in release 0.4.0: about 160 more a trade. Wall times on a busy machine varied by 25% between runs, so they could not show a difference of that size.
