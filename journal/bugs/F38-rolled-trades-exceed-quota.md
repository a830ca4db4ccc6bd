# F38: rolled trades exceed `max_pending_trades`

Status: fixed

**Found by** a model testing the core ledger.

**How it showed.** With a quota of 20,000, a buyer without cash bought 5,000 trades from each of eight sellers in one batch, and had 40,000 rolled trades.

**Cause.** Rules 4 count a trade against the whole quota only once it has rolled.

**Fix.** Rules 5 count every unsettled trade, since any of them may roll.

**Cost.** A funded member's trades in flight use its quota. The default of 12,000,000 lets one member submit 400,000 trades a second over three batches.

**Test.** `trades_in_flight_count_against_max_pending_trades` (kairn-ledger).
