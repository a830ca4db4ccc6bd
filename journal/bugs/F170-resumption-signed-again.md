# F170: a resumption that is signed again lifts a later local stop

Status: fixed

A model reading the member node found it. It was reproduced on the in-process cluster, not on separate processes.

**Symptom.** `funding resume` had no answer, and `funding stop` followed. The node signed the resumption again, and counted funding as enabled until the stop reached the ledger. A crash in between would lose the stop. That breaks M5.

**Cause.** A local stop is a sequence, and any setting from that sequence on replaces it. A new node epoch (`promote` on the active node), or another program that takes the sequence, makes the outbox sign an open command again under a higher one.

**Fix.** A resumption has the position of its request as a precondition, like a back-office command. The outbox checks it under its lock whenever it signs, so it signs no resumption after a later stop.

**Test.** `resumption_is_not_signed_again_above_a_later_stop` (kairn-member), in which another program takes the sequence.
