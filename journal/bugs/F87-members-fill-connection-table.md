# F87: members that fill the connection table lock a replica out

Status: fixed

**Found by** a model testing the core.

**How it showed.** With 256 file descriptors, twelve members took the connections of a stopped replica. It then never rejoined.

**Cause.** A full table of protected connections refused the next one before its handshake, so its key was never known.

**Fix.** Other keys leave the last 128 connections, or a quarter of a small table, to handshakes, replicas and the operator.

**Test.** `members_that_fill_the_table_leave_room_for_a_replica` (kairn-api).
