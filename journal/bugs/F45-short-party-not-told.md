# F45: a funded party is blamed, and the short one is not told

Status: fixed (rules 5)

**Found by** a model testing the core ledger.

**How it showed.** A buyer without cash had 1,100 rolled purchases. The seller of one more deposited its missing securities, and was still told `own_securities`.
Without readmission, a buyer that had deposited its shortfall kept `own_cash`, and its short seller was never told.

**Cause.** Only a change of its queue lists a carried trade again. A flooded buyer's purchases were put in its cash queue, while the statement named the seller.
Without readmission the exclusion decides the reason, and no change of it listed a trade unless both parties survived.

**Fix.** Under rules 5, the stated cause is always the queue, so a flooded buyer is told first. Without readmission, the ledger keeps each member's round and kind
of exclusion from the last carrying batch, and lists the trades whose reason that changes. An unchanged exclusion reads nothing. The activation makes one batch try the whole
backlog, which corrects the reasons that rules 4 left. That is the batch after the first under rules 5, because the first may not carry the last trades that rolled under rules 4.

**Rejected.** Keeping the flood in the sellers' queues: each trade of a seller would retry it. Correcting the reason in the member's books: they cannot see the counterparty's cover.

**Cost.** A flooded buyer's seller learns that it is short only once the buyer can pay. One batch after the activation reads and lists the whole backlog. Rules 4 keep the bug.

**Tests.** In kairn-ledger's `backlog::rules_5`: `flooded_buyer_is_told_although_its_seller_was_short_too`, `reasons_follow_the_exclusion_without_readmission` and
`activation_corrects_the_reasons_and_settles_the_chains_of_the_backlog`. Each also shows the wrong result of rules 4.
