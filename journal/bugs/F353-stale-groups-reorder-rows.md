# F353: fenced groups fill the leader's queue, and later rows overtake an earlier one

Status: fixed

A model testing the fix of [F335](F335-conflict-behind-batch-allowance.md) found it. That fix caused it. It needs a delay of over a minute, with conflicts that arrive one at a time. No row is lost or doubled.

**Symptom.** Behind the batch allowance, a member queued `O0`, and then 240 conflicting rows, one every 0.5 s. Once the batch had room, it submitted `O1` to `O19`. The network accepted those first, and `O0` about 3 s later.
`member-api.md` says that requests which are sent one after another keep their order. The order decides which rows fit an agreement's limit.
It showed in 5 of 5 runs without a gateway, and not in one run with a gateway. It did not show with 100 conflicts (2 runs), or with the program from before the fix of F335 (2 runs).
In another run with a gateway and 226 conflicts, the member's groups were refused with "the signer has too many bytes in flight" until the delay ended.

**Cause** (from the code). A fence invalidates the member's open groups, but they stay in the leader's `FairQueue` until the allowance lets them be proposed and rejected. Each fence of `hold_conflicts` adds up to three partial groups.
At `MAX_LANE_ITEMS` (512), `FairQueue::push` drops the valid groups. When the lane drains, new groups pass before the intake sends the dropped ones again.
The stale groups also use the member's share. Under overload with 3% conflicts, it got 47,600 rows accepted against 68,200 before the fix (one run each).

**Fix.** After 16 fences for conflicts without an answer to any group, the node keeps one unrefused group in flight. Later conflicting rows then stay unsigned, and their holds need no fence. An answer ends that limit, and so does a refusal (F355).
Under overload, answers keep arriving, so the fences still cost the member part of its share.

**Cost.** The member's first groups after such a delay follow one round trip later.

**Test.** `member::many_delayed_conflicts_keep_the_order_of_other_rows`.
