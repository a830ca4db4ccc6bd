# F24: an automatic answer replaced a confirmed manual cap

Status: fixed

A model testing the member node found it. With two open calls, a manual cap of 1 was replaced, and 9,000,000 was paid.

**Cause.** The funder decided from a copy of the calls, and the books show a manual authorisation only a round trip after it is signed.

**Fix.** The outbox signs no automatic answer for a batch while a manual one is in flight, or once one has applied. If the manual one is rejected, the funder answers.
It also reads the call again before it signs, for the answers of another node.

**Rejected.** `exclude_back_office` around each answer. It would put every command of the back office, and the books' lag, before each funding answer.

**Test.** `automatic_answer_does_not_replace_a_manual_cap_that_is_in_flight`.
