# F141: headers of 100 KiB are accepted

Status: fixed

A model testing the member API's limits found it. Release 0.5.0 does the same.

**Symptom.** Requests with 66, 70 and 100 KiB of headers got 200, in 4 of 4 tries each; 128 KiB got 431. S11 and `docs/member-api.md` give 64 KiB as the limit. Memory stays bounded, so only the stated limit is wrong.

**Cause.** The only limit is hyper's `max_buf_size` (`kairn-http/src/connection.rs`). Hyper checks it only after a read that leaves the headers incomplete, and one read can pass it.

**Fix.** A middleware answers 431 if the target and the headers together exceed 64 KiB.

**Test.** `refuses_excessive_headers_that_arrive_in_one_read` (kairn-http).
