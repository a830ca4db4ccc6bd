# Market traffic under rules 6

## The questions

Rules 6 run end to end on one host, and pass the audit there. That host has 320 member nodes and no real round trip, so it leaves two questions.

1. With the new close, matching and outbox, where does the time of target A go on separate machines, and which step is the largest now? The layout is the [baseline's](market-baseline.md).
2. At what rate does `market` stop keeping up on five 8-core replicas, and in which stage? One host cannot answer this, because the members' nodes need more cores than the replicas at that rate.
