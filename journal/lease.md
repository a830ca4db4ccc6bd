# A standby's lease, and its copies

## The problem

When a member's active node died, its trades rolled until somebody ran `kairn promote` (F362). An automatic takeover adds a danger: the standby cannot tell a dead node from one that is cut off,
and that one may hold a stop of funding, or rows with holds, that the ledger lacks.

## Who renews, and when

| Option | Commands a second with 1,000 members | Verdict |
|---|---|---|
| Every active node renews each second, as [rules-6.md](rules-6.md) planned | 1,000, less those of that second | The active node does not know whether a standby exists, so all would pay. |
| Renewals over a link between the nodes | 0 | A standby without a link could not take over, and a node that is cut off from the ledger would keep its lease. |
| A standby requests a renewal after 4 s without a command | 0 without standbys, or while members trade; 500 if all have a standby and are idle | Chosen. |

The worst case was measured on real processes: five replicas, and 125 idle members whose standbys had `lease_timeout_ms = 1000`, which asks as often as 1,000 members do at the default. It alternated with `takes_over = false`, for 6 s each,
on a 32-core host that other work kept at a load of about 100. There was no takeover.

| Cores of a replica | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| without requests | 0.16 | 0.11 | 0.14 |
| with requests | 0.29 | 0.29 | 0.48 |
| log entries a second, with requests | 181 | 169 | 290 |

So an idle network in which every member has a standby pays a fifth of a core on each replica, because nearly each command is an entry of its own. A member that trades pays nothing. One of the two queries of each request has been removed since, and that was not measured.

The request is the probe that a starting copy already used (K23): a command without an effect, at the next control sequence. Its answer no longer has a request key, which would never expire.
Any other command counts as a renewal, also a trade group, so a node whose books lag keeps its lease while it submits. A second standby's request does not count: the two would keep a dead node's lease alive.

The standby counts polls that the network answers, not seconds. A poll of over 2 s starts the wait again, and a slow commit of the request extends it. The claim names the next control sequence, and the ledger rejects it
once that is used. Without this condition, a claim that a partition had delayed would replace a healthy node by one that is cut off.

**Taking turns.** A superseded node that never takes over leaves the member without a standby after the first failover. One that always does alternates with its peer while both links flap. So it needs five expiries in a row,
until the other node has kept its lease for 75 timeouts.

## A stop that only one node has

No protocol can carry a stop from a node that reaches nobody. The options were:

| Option | Verdict |
|---|---|
| No takeover without a link | The default would keep F362. |
| A takeover without a link leaves funding stopped | Its trades would roll as before. |
| Only a stop that the ledger has recorded succeeds, and the error says whether the standby has it | Chosen. The earlier error began with "this node has stopped funding", which a reader could take for a success. |

That left the caller of such a stop without a remedy: the standby refused a stop until it had taken over, and then answered the open call within milliseconds. So a node that is not active now stores a stop too, with the
version just above the ledger's last setting. It survives a restart, and any later resumption replaces it. A version at the end of the epoch was rejected, because a takeover weeks after a resumption would have found funding stopped.

A stop counts as copied only if the other node knew of no later epoch when it stored it. Otherwise a resumption there can have a higher version, although it came first.
A node that is still starting has no version for its stop, so it does not copy it, and says so.

Holds need no copy under rules 6: they are commands, which succeed only in the ledger. A queued row with a hold or a conflict is copied as a row, and the new active node answers no call until it has acted on those.

## Copies of rows

A copy lives in the other node's outbox, whose stream removes it like a row from before a restart. The danger is a copy that arrives after that node has read the row's rejection: a takeover would then get the trade accepted.

| Option | Verdict |
|---|---|
| The sender also reports each answer | A sender that dies in between leaves the copy. |
| The receiver reads its stream again from the sender's cursor | It needs the network, and copies matter most in an outage. |
| Each copy names the first group that can answer it, and the receiver refuses it if it has read that far | Chosen. Such a row counts as one copy, although the ledger has usually answered it. |

An active receiver sends the rows, unless it has rejected their id since its claim. So a replacement on an empty disk gets the standby's copies, and a replaced node's rows need no `kairn queued`.

**A wrong guess.** The first version kept the rows' order only while the receiver ran. After its restart, the newest rows arrived first, and the older ones once the sender had noticed. A request now names the process that it is meant for.

**A test that showed nothing.** With the wait for copied holds removed, its test still passed: the rows of one request go into one group, which arrived beside the authorisation. It now queues them in 30 requests.

The link uses the replicas' transport, with the member's key on both sides. It has no certificate or token to configure, and no mode without TLS.
