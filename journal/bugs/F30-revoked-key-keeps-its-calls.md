# F30: a replaced, removed or revoked key keeps its open calls

Status: fixed

**Found by** a model testing the guards of replicas and gateways.

**How it showed.** A stolen member key held its 256 calls open without reading them, so the recovered key could open none. A removed gateway did the same to its
successor. A revoked auditor read the rest of a batch through a call that it had opened earlier.

**Cause.** A key was checked when a stream produced a message, which an idle or unread stream never does. `ReadHistory` and the checkpoint calls checked only at their start.

**Fix.** The server that replicas and gateways share closes each connection whose key was registered and no longer is, within half a second. That covers
every role and every call. `ReadHistory`, `Load` and `Store` check the key before each page, and before a checkpoint replaces the last one.

Closing at once would lose the reply to `RotateKey`, which arrives on the old key's connection. Separate limits for each key were rejected: a member could multiply its
limit by rotating.

**Cost.** A scan of the connections four times a second.

**Tests.** `idle_connection_closes_once_its_key_is_revoked` (kairn-api), `replaced_key_cannot_finish_an_upload_of_its_checkpoint` (kairn-replica).
