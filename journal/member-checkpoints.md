# A member that lost its disk

## The problem

A node with an empty directory read its whole stream before it funded again, so the time grew with history.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Ask one replica for the account | The node would trust one replica for its holds, caps and the day's debits. |
| Certify a digest of each member's state in every statement | Every replica would hash more in every batch. The state is split between both stages, and the ids of waiting trades are only in history, so serving it means reading old batches. |
| The node signs its own verified books, and replicas keep the bytes | Chosen. It changes no rule, and costs the path of a trade nothing. |

The copy is as trustworthy as the lost disk was: the node had checked all of it against certificates. A replica can withhold it or serve
an older one, which costs time only. A restore can abandon its history, so the node compares its epoch and its batch's certificate with the
cluster's. A stolen key's copies stop verifying once the key is replaced.

In `checkpoint_keeps_the_debits_holds_and_switch_and_older_statements_follow`, the books read from a batch after 60 instead of from
batch 1. A dealer's node funds again after 0.4 to 0.5 s, with 0.7 or 7.4 million trades of history
([the method](measurements-0.5.md#a-dealers-day)).

The weakness is that a majority does not hold the copy. Without one, as just after a change of key, the node still reads everything.
