# F99: a start on a moved replica's old machine stopped the process that served

Status: fixed

A model testing the fix of K2 found it. The old machine booted while another replica was down. Its process could never serve, but it fenced the one that did, and settlement stopped.

**Cause.** The later start had the higher generation, and its first poll spread that.

**Fix.** A peer does not take a new generation from a poll or a request for floors. It polls the replica's address, and takes what answers there. Until then, its report does not count for that process's floors.

**Cost.** A start needs one more round of calls, and its peers must reach it. The second process waits, and logs that the others do not answer.

**Test.** `process_at_another_address_does_not_stop_the_one_that_serves`.
