# `drain-gateway` admitted a gateway again after its removal

Status: fixed

**Found by** a model testing the operator's tools.

**Symptom.** With one silent follower, a drain and a removal overlapped. Both exited with 0, and the revoked key authenticated again.

**Cause.** A drain reads the gateway's entry and writes it back, and that write admits an unknown id. It took its sequence after the read, and took the entry from any replica, however far behind.

**Fix.** The sequence is read first (see F21), so a removal in between supersedes the drain. The entry comes from a replica that has just answered a linearizable query.

**Cost.** None.

**Test.** `a_drain_does_not_undo_a_concurrent_removal` in `crates/kairn/tests/command_line/gateways.rs`.
