# Forked Python workers got each other's responses

Status: fixed

**Found by** a model checking library assumptions.

**Symptom.** A client that had made one call was used from a `multiprocessing.Pool`. About half of 200 withdrawals got another's result, including `RejectedError` for money that was debited.

**Cause.** The children inherited the pool's idle socket, and pipelined their requests on it.

**Fix.** Each idle connection records its process id, and another process discards it. The request combiner is also per process: a child could inherit a held lock,
or a batch of items whose sending thread does not exist there. `os.register_at_fork` was rejected, because a server that forks from C need not run its hooks.

**Cost.** One `getpid` per request.

**Test.** `test_forked_process_does_not_use_the_connection_of_its_parent` in `clients/python/tests/test_threads.py`.
