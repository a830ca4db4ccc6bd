# Market traffic at the capacity

## The questions

One host cannot offer these rates, because the members' nodes need more cores than the replicas. The layout is that of [target B's first runs](market-rules-6.md#target-b-first-runs).

1. After the changes to the ledger's stages, to storage and to the dealer's books, at what rate does `market` stop keeping up, and in which stage?
2. Above that rate, does the network keep settling, and do light members keep their latency (target H)?
