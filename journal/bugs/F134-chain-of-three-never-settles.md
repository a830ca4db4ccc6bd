# F134: two purchases and their resale never settle beside three other waiting trades

Status: fixed

A model testing the ledger's rules 5 found it. It is a variant of [F43](F43-carried-chain-never-settles.md), and only delays trades.

**Symptom.** A dealer without cash or securities bought 1 for 11 and 3 for 24, and sold 4 for 36, all with one funded member. Alone, the three settle in their batch.
With an older purchase of 3 for 27, a sale of 4 for 32 and a purchase of 2 for 22, none of which can settle in any set, all six still waited after 10 batches, and no later batch reads them.
It breaks C11 and `docs/settlement.md` ("Trades that pay for each other, in a cycle or in a chain of purchases and resales, settle together"), far below any work limit.
The test failed in 2 of 2 runs. Of 84 random markets of 4 to 6 trades with exactly one such triple, 2 left it waiting. Four of seven random runs with 3 to 7 members left a triple too, among them a plain chain of three equal quantities.

**Cause.** `SetSearch::repair_position` (`kairn-netting/src/waiting/set_search.rs`) in `Mode::Recursive` keeps the first receipt that can be included, oldest first, and never takes it back.
That receipt takes the cash that the right ones need, and `visit_trade` allows one visit a seed. `Mode::SingleChange` is exhaustive only for pairs. F43's journal entry says so, but the manual does not.

**Fix.** A third pass backtracks: a short position needs one of its receipts, so it tries each in turn. It is exact for sets of up to 16 trades within 2^17 steps a batch, which brings the work limit to 1.2 million steps. The problem is NP-hard, so larger sets stay with the greedy pass.

**Cost.** Up to an eighth more steps in a batch whose short members have waiting receipts.

**Test.** `two_purchases_and_their_resale_settle_beside_other_waiting_trades`, and `no_set_of_waiting_trades_could_settle_in_a_small_random_market`, which tries every subset (kairn-ledger).
