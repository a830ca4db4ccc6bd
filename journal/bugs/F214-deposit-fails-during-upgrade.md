# F214: in an upgrade from 0.4.0, every deposit fails until two replicas are upgraded

Status: fixed

A model testing upgrades found it. The fix of [K37](K37-deposit-credited-twice.md) caused it.

**Symptom.** `docs/upgrades.md` and the changelog have the issuers install the release first. With replicas of the real 0.4.0, every `kairn deposit` then exits with 1, also with a new reference and an amount that was never deposited:
``cannot compare the deposit with those before rules 4; check `kairn movements`, and if it is a further deposit, pass --new: ... older release``. With one upgraded replica, the cause is the untrue `only one replica answers`. `kairn movements`, which the message advises, fails in the
same way. So no member can be funded, and no default cured, from step 2 until the second replica is upgraded, or after the replicas have gone back (O12, O20). Neither page says so. The way out, `--new`, turns off the check that keeps a repeat from being credited twice.
It showed in every run (5 deposits with no upgraded replica, 1 with one), and not with two or three. `tools/rehearse_upgrade.py` makes no deposit in that time.

**Cause.** `Sender::check_rows_are_new` (`kairn/src/commands/deposit/sender.rs`) always calls `UnreferencedDeposits::read`, which needs `Query::Movements` from two replicas. Release 0.4.0 lacks it. F178 was the same mistake in the member node.

**Fix.** From 0.4.0, the issuers install the release after the replicas, and the message names what the comparison needs. No query of 0.4.0 gives an issuer its deposits, so the program cannot compare earlier, and skipping the comparison would bring K37 back.

**Cost.** The order of the upgrade differs for 0.4.0.

**Test.** `tools/rehearse_upgrade.py` deposits before each node's upgrade, with the program that the manual names. It needs release 0.4.0, so CI does not run that case.
