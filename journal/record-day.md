# A record day, and a million trades a second

## The questions

One host cannot offer these rates, and has no real round trip.

1. What does the dealer wait for at 1,000,000 trades/s? [The cause was inferred](market-capacity.md#a-million-a-second-twice-more), and has no profile.
2. With the leader's placement, what does the loss of the leader's site cost, and does `load verify` finish? This rehearses target G on B's 31 machines.
3. On those machines, what do `peak` at 2,000,000/s and TigerBeetle reach?
4. At target A, jitter keeps the senders' backoff on. Does a tolerance for it lower the median? One host has no such jitter, so that needs A's 336 machines.
5. Does a close stay flat for 360 live batches (target C)? The members of that hour need more memory, disk and cores than the host has free.
