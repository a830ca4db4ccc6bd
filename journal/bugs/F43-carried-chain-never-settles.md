# F43: a purchase and its resale never settle behind older purchases

Status: fixed (rules 5)

**Found by** a model testing the core ledger.

**How it showed.** A dealer without cash had 40 rolled purchases, and resold the last one at a profit. Both still waited after 40 batches. With 30 purchases they settled.

**Cause.** A batch retries the oldest trades of a queue and 32 probes. Nothing looked for the waiting trade that supplies what another one needs.

**Fix.** Under rules 5, a search follows completion (`kairn-netting/src/waiting/set_search.rs`). It includes a rolled or waiting trade, and repairs each position that goes short with
trades that credit it, which an index by member, side and instrument finds. It also fixes [F44](F44-newer-trades-overtake-older.md). Reading a trade does not list it.

A naive check of every pair of waiting trades, in random markets of 20 batches, drove the design:

| version | markets with a missed pair or exchange |
|---|--:|
| One greedy, recursive search from the rolled trades and the changed queues, in up to 4 rounds | 165 of 1,000 |
| Then each single change alone, if that failed | 11 of 300 |
| Also after a change of a trade's *other* position, and in as many rounds as a limit on trade visits allows | 4 of 600 |
| Single changes first and with their own step limit; a trade is skipped only if it is unpayable without any tentative change | 0 of 1,000 |

With 2^21 steps that each read a trade, a flood with sales made every close take 6 s. So the limit is now 2^20, and the first read of a waiting trade counts as 16 steps. A defaulting dealer's
backlog then used them all, until the index skipped its trades. The final version missed nothing in 400 markets.

**Rejected.** Retrying whole queues, or all purchases of an instrument that is sold: a flood would be listed again in every batch.

**Cost.** The index has two 14-byte keys for each waiting trade, under any rules. The search takes up to 2^20 steps in a batch in which something changes for many waiting trades,
and each round that settles a trade builds the transfers again. An unchanged backlog takes no step. Sets of more than two trades are still found by a heuristic. Rules 4 keep the bug.

`evaluate share --seeds 101,102,103` printed the same 24 rows before and after, for example 98.85% of value for `fails-101` and 94.55% for `dealer-no-cash-101`. It has no backlog, so the search does not run.
These are single runs of `ledger_cost --batches 8`, in the dev profile at a load of over 150 on 32 cores, so the times are rough. They are those of `CloseFunding` in the last three batches with new trades.

| workload | value in 10^9, rules 4 | rules 5 | ms, rules 4 | rules 5 |
|---|--:|--:|--:|--:|
| `delivery-fails` | 13,278 | 13,278 | 155 to 195 | 219 to 354 |
| `dealer-default` | 9,728 | 9,728 | 178 to 283 | 295 to 306 |
| `mixed` | 11,107 | 11,107 | 225 to 429 | 1,203 to 1,316 |
| `dealer-default --standing-cash-cap 1` | 10,365 | **10,273** | 1,609 to 3,269 | 3,950 to 4,308 |
| `--batches 5 --flood-trades 1000000` | 8,290 | 8,290 | 37 to 65 | 100 to 247 |
| the same with `--flood-has-sales` | 8,290 | 8,290 | 36 to 148 | 609 to 630 |

The dealer without cover exhausts the steps in every batch, and settles 0.9% less. With the larger limit it settled 1.0% more. Older trades that displace newer ones are the likely cause, which was not isolated.

**Tests.** `purchase_and_resale_settle_behind_any_older_purchases` and the two after it in kairn-ledger's `backlog::rules_5`, and the naive check in kairn-netting's `waiting`.
