# What a pause stops, and how the clock goes back

## The batch that is closed in a backup

A restored network settled a trade before its parties could repeat its cancellation, so it now starts paused. A backup may end between `CloseFunding` and `Settle`.

Reopening that batch would let members hold its trades. But replicas may have signed its result, so one batch would get two certificates. Nothing is gained either: after
`CloseFunding`, the abandoned history rejected every hold and cancellation of those trades too. A pause therefore stops `Freeze` and `CloseFunding`, and lets `Settle` apply.

That argument needs a committed `CloseFunding`. After a lost majority it can be a deposed leader's, while the lost replicas accepted a hold. The survivors cannot tell the two cases apart, and
ignoring a committed one would undo a settlement that members hold a certificate for. The leader therefore [prevents the case](bugs/K30-held-trade-settles.md).

## A clock that is ahead

After 143 batches on a wrong clock, today was below the retention floor, and its trade ids were dropped. Lowering the floor would have accepted them twice.

Ids now leave the index when trades on newer dates displace them, and not when time passes. The index still holds six full dates in normal use. While the clock is ahead,
members' trades are rejected, so nothing is displaced, and `RewindClock` can accept today again with all its ids.

The command has no time parameter. A mistyped year would take thousands of batches to catch up, so the next `Freeze` supplies the time.

Dates that are already dropped stay closed: those that earlier rules dropped, and those displaced by trades that members dated by the wrong clock. Such a network waits for the first open date, or is restored from a backup.
