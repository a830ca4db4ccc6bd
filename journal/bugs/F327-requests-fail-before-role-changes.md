# F327: a superseded node fails its requests before it publishes its role

Status: fixed

**Found by** the test of [F195](F195-superseded-node-forgets-early-stop.md), which failed once on a loaded machine.

**How it showed.** As in F195, an old disk brought back a funding stop that had been lifted, and a trade stayed pending. With a sleep of 200 ms between the two steps below, that test failed in 2 of 3 runs.

**Cause.** `RoleManager::publish_state` (`kairn-member/src/role.rs`) told the outbox first, which fails every waiting request, and published the role afterwards. `send_early_stops`, on another thread, then still read `Active`, and removed the stop's id instead of keeping it as discarded.

**Fix.** The role is published first, under the outbox's lock.

**Test.** `request_that_fails_at_a_takeover_already_sees_the_new_role` (kairn-member) reads the role in the request's waker, so it needs no race.
