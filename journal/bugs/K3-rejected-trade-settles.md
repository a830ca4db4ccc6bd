# K3: a trade was reported rejected, and then settled

Status: fixed

It was on record as not guaranteed, and models testing the member node then showed it on real processes in four ways. A request times out, its repeat
is rejected by a limit or a suspension, and the first copy is accepted later.

**Cause.** Two copies of a row got separate answers. `may_overtake_copy` ordered them only if the first caller was known to be gone, and a copy in transit has the
same bytes as a deliberate resubmission.

**Fix.**

- The outbox holds one copy of a row (`outbox/unanswered.rs`). A repeat waits for that copy's answer, so the event feed has one answer too. A start drops the later copies
  of the rows that it recovers. `may_overtake_copy` is gone.
- Clients send an order token (`request_order.rs`). The node records when each date and id was last rejected, also by the node itself, and refuses a submission whose token
  is older. A live client gets a new token and sends again; a delayed copy cannot. A restart or a takeover makes every token stale, so nothing is stored.
- A 0.5.0 node has no tokens. There Python reports a rejection after a lost attempt as an unknown outcome.

**Rejected.** Searching the outbox for a second copy at each rejection is quadratic, and does not correct the event feed. A token in every response was built and removed:
a submission's headers precede its rejection, so it saved no round trip.

**Cost.** Each row is hashed twice more, and a queued trade takes about 90 bytes instead of 30. A client makes one more request before its first submission, and sends a request
twice if it repeats a rejected id. Clients without the header are protected only once both copies have reached the node.

**Tests.** `repeat_shares_the_answer_of_a_copy_whose_caller_still_waits`, `delayed_copy_of_a_rejected_trade_is_refused`, and `clients/python/tests/test_delayed_requests.py`.
