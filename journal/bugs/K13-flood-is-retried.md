# K13: a huge backlog is slow, and one kind of flood is retried in every batch

Status: open

**Found by** the measurements in [backlog.md](../backlog.md).

**How it shows.** The batch in which 10 million trades first rolled took 23 s to close. A flood whose sales are worth over half its purchases is probed again while its counterparties
trade: 430,000 trades a batch. No result is wrong.

**Cause.** Such a buyer is not recognised as flooded, so its purchases wait in the sellers' queues, and each change of a seller's holding probes them.

**Not attempted,** since it loses no data. The search of [F43](F43-carried-chain-never-settles.md) reads trades without listing them, so it might replace the probes under later rules.
It also adds to this cost: up to 2^20 steps a batch for a flood whose buyer has waiting sales, while either party's cover changes.

**Test.** `business_of_a_flooded_seller_retries_no_trade_of_a_flood_with_valuable_sales` (kairn-ledger) is expected to fail. It covers the probes, not the times.
