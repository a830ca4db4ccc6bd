# F26: with `requires_own_record`, trades that the back office never submitted settled

Status: fixed

A model testing the member node found it: with an offsetting sale, and with a manual authorisation while funding was stopped.

**Cause.** The node sent `RequireMatch` only on the way to an automatic answer.

**Fix.** It sends it for every trade that was accepted on trust as soon as it has converted the agreements, and again before a manual authorisation.
Before rules 4 it holds the trades of each open call, whether or not it answers.

**Not covered.** Before rules 4, a batch whose debits standing caps cover can close before the hold arrives ([F129](F129-standing-cap-before-rules-4.md)).

**Test.** `own_record_is_required_without_an_automatic_answer`.
