# The member API under rules 6

## The problem

Under rules 5, an instruction addressed a trade number, and commands were unordered. The API compensated: it marked an id, searched whether the trade had been accepted meanwhile, and sent a second command;
it made a release wait for queued rows; and it answered rows of expired dates by itself. Each step scanned the pending trades. With [rules 6](rules-6.md), the API resolves only a trade's date, and sends one command.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| A repeated idempotency key | Send the command, and let the ledger answer a repeat. The stored result is queried only after an error. | Querying first, as before. It costs each new command a linearizable read, to save a repeat one log entry. |
| A look-up of a pending trade | The books answer once one read shows that they have every settled batch. The search of other dates runs beside it, on the last known retention window. | Asking the ledger for the trade. That takes two read barriers and the lock of `Settlement`, after two more rounds for the date. |
| Whether a conflicting row held the trade | Wait for the books, and answer `unknown` if they do not arrive. | Assuming that it did. The trade may be the member's own, or settling. |
| An unknown ISIN during an outage | That row is `unknown`, and the others are queued. | `rejected`, which may be false: the instrument may have been listed since. |
| A hold for a counterparty, of a rejected row | The books keep the counterparty of each row that is rejected after a loss of data, or while it has an instruction. | A counterparty in the ledger's record of an id, which every replica would store. |
| `/v1/status` of a node that starts in an outage | It stays 503. `/v1/queued` has the BIC and the currency, for the page and `kairn submit`. | A status with cursor 0. A reader that starts from the present cursor would replay everything. |
| A request that repeats what a later one has set | It succeeds, as under rules 5. | `superseded`, which the first version gave. Two clients that held one trade together then had a failure. |
| `hold` in Python | A field of the subclass `TradeWithOptions`. | A field of `Trade`, which was built first. It changed the keys of `asdict`, which broke three helpers of our own tests. |

**A Python write still takes two requests.** The order token costs 0.2 ms on loopback, and one round trip elsewhere. A token from the previous response would be older than another client's
requests since, so a hold could lose against an earlier release. It would need a condition that nothing was instructed since, and a table of the tokens that passed it, for retries. That was not built.

## Measurements

Three replicas, four members and the client shared six cores of a heavily loaded host. Release 0.6.0 and an optimised build without LTO ran alternately, three times each. The figures are the range of the runs' medians,
and include this release's changes to the acknowledgement path. Look-ups ran with a million pending trades.

| Request | 0.6.0 | Rules 6 |
|---|---|---|
| one trade, HTTP | 20.3 to 21.2 ms | 4.3 to 4.9 ms |
| one trade, Python | 21.4 to 22.0 ms | 4.0 to 5.4 ms |
| a hold, Python | 250 ms | 4.1 to 5.3 ms |
| a withdrawal, Python | 247 to 251 ms | 3.5 to 6.0 ms |
| a bulk hold of one trade | 249 to 250 ms | 24.5 to 25.5 ms |
| a look-up with its date | 7.1 to 8.1 ms | 2.4 to 3.5 ms; p99 6.8 to 11.2 |
| a look-up without | 30 to 32 ms | 3.7 to 4.8 ms; p99 11.5 to 15.4 |
| a look-up of an unknown id | 25 to 26 ms | 3.0 to 4.2 ms; p99 10.4 to 13.4 |
| rows/s, in four connections of 50,000 a request | 369,000 to 453,000 | 362,000 to 411,000 |
| answered, of 5,000 concurrent requests | 1,360 to 2,193 | 5,000 |

Before the look-up's one round trip, and with the shortfalls still computed in it, one run gave 8.6, 20.4 and 9.0 ms for the three look-ups.

A bulk instruction first checks that the network answers, so that an outage gives 503 and no unknown outcome. The likely cause of its 25 ms is in `kairn-consensus/src/reads.rs`: within 8 ms of a proposal,
the leader waits up to 16 ms for the next entry to confirm a read. That delays only an otherwise idle network.
