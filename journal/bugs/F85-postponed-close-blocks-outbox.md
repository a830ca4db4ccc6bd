# F85: a future date is refused, not rejected, while a close is postponed

Status: fixed

**Found by** a model testing the ledger.

**How it showed.** With the next close three days ahead, a trade dated two days ahead stayed `queued`, and so did every later trade of that member.

**Cause.** The ledger and the replicas took the next close for the present time. After `SetSchedule` it can be any time.

**Fix.** Under rules 5 the leader logs the date of the majority's clocks with `ReportDate`, whenever it differs from the ledger's. The latest accepted date follows it. The retention floor still follows only
the stepped clock, so a wrong report closes no date, and the next report corrects it. A close that the operator set no longer counts as the present.

**Cost.** One log entry a day. Rules 4 keep the refusal.

**Test.** `accepted_dates_follow_the_clocks_while_no_batch_freezes` (kairn-replica).
