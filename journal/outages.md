# Making an outage visible

## Problem

With three of five replicas stopped, the console showed "Last settled share 100%". With a close a year ahead, or every disk full,
`kairn status` exited with 0. Each interface derived health by itself from figures that describe the past.

## Options

| option | result |
|---|---|
| Add the missing conditions to each page, command and alert | Not built: four copies of the rules, and members lack the facts, such as disk space. |
| Alert when no batch has settled for some time | Not built: it gives no cause, and misses refused trades while empty batches settle. |
| **Each replica computes one list of problems, and every interface shows it** | Chosen. A client adds only what the replica cannot know: that no majority answers. |

An idle network with an unpayable backlog settles nothing in every batch, which is no outage. `nothing_settles` therefore needs new
trades in three consecutive batches. A network that is being founded has no schedule, so that is a warning until a trade waits.
Refusals for one submitter's quota or window are not the network's outage.

A paused process accepts connections and never answers. A page therefore marks its figures as out of date by a timer, not after a failed request.

A trade's reason had the same fault: it described the last batch. `wait_reason` follows the holds, matches and suspensions since then, and is computed once, in the node.
