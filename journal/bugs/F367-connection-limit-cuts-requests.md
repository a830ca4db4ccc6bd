# F367: past its limit on connections, a node closes requests in progress

Status: fixed

**Symptom.** With more than 512 concurrent requests, each new connection closed an older one, whose caller did not learn its outcome.

**Cause.** The HTTP server shared the replicas' table of connections, which evicts from the key that has the most. All of a back office's connections have one key, the token.

**Fix.** A connection takes a permit with its first valid token, and is then never evicted. Without a permit, the request gets 503 before any handler runs. The table has a quarter
more slots than there are permits, so strangers evict only each other, and `/livez` still answers. A member node has 8,192 permits. Refusing at `accept` was rejected: the client would see a reset,
which does not tell it that nothing changed, and strangers could fill the table.

**Test.** `connection_beyond_the_limit_is_refused_and_interrupts_no_request`.
