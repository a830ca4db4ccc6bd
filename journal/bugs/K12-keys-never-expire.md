# K12: idempotency keys and deposit references take space for ever

Status: open

**Found by** a model reading the records of release 0.5.0.

**How it showed.** Each takes about 4 bytes of a replica's memory, and 60 to 200 bytes in an audit. A member's `statements/` also grows until the member removes old dates.

**Cause.** A key or a reference is promised to apply once, without a time limit.

**Why it is open.** An expiry would let a late repeat withdraw or credit twice. Moving the records out of memory is a redesign of the index. At a million keys a day, a replica
grows by 1.5 GB a year.

**Test.** `request_keys_take_bounded_space` (kairn-ledger), which is expected to fail.
