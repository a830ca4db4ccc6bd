# K30: after a lost majority, a trade whose hold was confirmed settled

Status: fixed

The project's review had recorded it as a limit, and a model testing recovery showed it. The leader was cut off just before its `CloseFunding`, and its successor confirmed a hold.
The other disks were then lost, the old leader's entry survived, and the trade settled during the pause.

**Cause.** The survivors cannot tell whether a `CloseFunding` was committed, and must let its batch settle.

**Fix.** That no longer matters. A leader commits an announcement before it proposes the close, and proposes no command until the close is in its log. A new leader whose log ends with an
announcement closes first (`leader/closing.rs`). So every history that has the announcement closes the same state. The announcement is a `CloseFunding` with the top bit of its batch id set,
which every release ignores, so it needs no new rules.

**Rejected.** Letting commands follow the close as soon as it is proposed. A proposal can be dropped while the majority is missing, and a later one accepted, which would put a hold after the announcement.
Truncating the log in `kairn restore`: the permission may be given when nothing was lost.

**Cost.** In each batch, commands wait for one commit, and finality takes one more. A leader of 0.5.0 still has the fault.

**Test.** `trade_whose_hold_was_confirmed_does_not_settle_after_a_lost_majority` cuts the leader off at 25 moments around the close.
