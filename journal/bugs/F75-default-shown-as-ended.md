# F75: the console said that a default had ended while it lasted

Status: fixed

A model testing the pages found it. One batch into a default, the console showed a green "Ended", and then a wrong start. It did the same after the defaulter was suspended, with its trades unpaid.

**Cause.** `describeDefault` took any batch without an exclusion for the end. A batch excludes nobody if it froze while another carried the rolled trades, or if those are held or suspended.

**Fix.** A default is a series of batches with exclusions, with gaps of at most two. It has ended once no member that it excluded has a rolled trade. Until then it is "Ongoing" or, after three batches without
an exclusion, "Unresolved", with a member that still has trades.

**Rejected.** Waiting for an empty backlog, which a network with unmatched trades never has.

**Cost.** An excluded member's unrelated held or unmatched trade also keeps the state at "Unresolved".

**Test.** `test_default_has_one_start_and_no_end_while_its_trade_is_unpaid`.
