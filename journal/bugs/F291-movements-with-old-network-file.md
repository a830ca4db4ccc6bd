# F291: `kairn movements` asks only the replicas of its `network.toml`

Status: fixed

A model testing the operator's tools found it.

**Symptom.** Replica 3 of three was replaced, and later replica 2 was stopped. With the `network.toml` from before the replacement, `kairn movements` exits with 1 and `only one replica answers`, on every run,
although replicas 1 and 4 serve. So it does after two replacements, while all three serve. `supply`, `deposit`, `audit`, `backup` and `status` work with the same file. The issuer cannot read its redemptions
(I11), and the message names no remedy. It showed in 2 of 2 runs, and not with the current file.

By reading only: if the file lists the single first replica of a network that has grown, the first page is listed on the answer of that replica alone, although I11 promises two.

**Cause.** `list_movements` in `crates/kairn/src/commands/issuer.rs` calls `read_confirmed_page` before its first `DirectoryCache::refresh`. Only that read updates `Client::list_replicas`, so the first page uses the file's replicas.

**Fix.** That of [F295](F295-movements-need-a-second-attempt.md): if the file lists one replica, or no two of its replicas answer, the command reads the ledger's replicas and asks those.

**Test.** `test_movements_use_the_current_replicas`. No test covers the file with a single replica of a grown network.
