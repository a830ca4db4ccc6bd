# F216: after a restore on other machines, a gateway never reaches the replicas

Status: fixed

A model testing restores suspected it, and the model that fixed it reproduced it.

**Symptom.** The ledger had an address for each replica. A backup was restored on other machines, and a gateway started with the new `network.toml`. It served for 60 ms, and then logged `no link` for every replica.
It stayed so after `add-replica` had corrected every address, as `docs/backup.md` asks, until it was restarted (O3). Members used the replicas directly.

**Cause.** `list_replicas` (`kairn-gateway/src/standalone/links.rs`) prefers the directory's address. The first directory therefore closed every link, and the correction could only arrive over a link.

**Fix.** A gateway keeps its file's address until the replica has not served there for 3 s. While the gateway itself does not serve, it alternates between the two addresses. `no link` names the address.

**Cost.** With an outdated file, a gateway follows a move, or the end of an outage, up to 3 s later.

**Test.** `test_gateway_reaches_the_replicas_at_the_addresses_of_its_file`.
