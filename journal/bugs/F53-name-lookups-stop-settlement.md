# F53: name lookups stopped a healthy majority

Status: fixed

Two models, testing the replicas and the libraries' assumptions, found it. Lookups of a dead replica's name that timed out stopped settlement on the others. With the first of two
name servers down, no connection could be opened.

**Cause.** Each attempt to connect ran `getaddrinfo` on the 16 blocking threads that the pipeline needs, and a timeout frees no thread. A result that came after the 3 s of the attempt was discarded.

**Fix.** Each name has at most one lookup, on its own thread (`resolver.rs`), in every kind of node. Its result is kept. A connection waits 200 ms for a fresh one, and then uses the last.
`status` resolves a majority of the names before its 2 s timeouts start.

**Rejected.** A larger pool, which only delays the stall. A resolver library, which would ignore the system's `nsswitch.conf`.

**Cost.** While a name does not resolve, connections go to its last address, where the pinned key protects them.

**Tests.** `slow_name_has_one_lookup_whose_result_outlasts_its_callers` and `name_lookup_needs_no_thread_of_the_blocking_pool`.
They fail [without the fix](../restored-checks.md#tests-that-had-never-failed).
