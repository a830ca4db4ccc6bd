# F277: the recovery from a lost majority does not wait for added replicas, and abandons their intact logs

Status: fixed

A model testing the fix of [F232](F232-intact-voter-blocks-promotion.md) found it. It is older than that fix.

**Symptom.** A network grew from three replicas to five. Replicas 1, 2 and 3 lost their disks, and 4 and 5 were intact. The operator followed "A lost majority": the newest `network.toml` everywhere, an empty `lost_replicas`, and for each replica in turn
`kairn restore --allow-lost-majority` and a start, 2 s apart. Replicas 1 to 3 served **an empty ledger from the genesis** before 4 had started. Every settled batch and balance was abandoned, although two disks had them all.
`docs/backup.md` says that a starting replica "waits until every other replica answers" (O4), and that they "continue from the newest log among them" (O5). It repeated in 2 of 2 runs. The control, in which 4 and 5 start first, loses nothing in 2 of 2.

Three replicas have it after any replacement, if the replaced id is in `lost_replicas`, as step 2 asks for a replica whose key is lost, and as the log suggests with `replicas [3] do not answer`. With 3 replaced by 4, and the disks of 1 and 2 lost, it repeated in 3 of 3 runs
(controls: 4 first, 3 of 3; 3 not listed, 1 of 1). With a backup from before the replacement on 1 and 2, they continue from that backup, which looks like a normal recovery, and a confirmed deposit on replica 4 is lost.
Replica 4 keeps its files, but only logs `replicas [1, 2] do not answer`, and `kairn status` does not list it.

It also stalls F232's case. With `lost_replicas = [1, 3]`, an empty replica 2 that starts first accepts the loss alone, and rejoins with the genesis entry. The learner 4, with the backup, then takes the next epoch, and logs `waiting until replicas [2] accept the loss too` indefinitely (1 of 1).

**Cause.** `Rejoin::handle_poll` (`kairn-coordinator/src/rejoin.rs`) requires the reports of the voters of the best log so far, which are the genesis voters for an empty log. It adds `added_replicas` only if `later.len() >= required.len()`
([F1](F1-first-replica-forks.md)). That bound holds while only a minority has lost entries, and so not when a poll accepts a loss.

**Fix.** A replica that may accept a loss, or that finds only empty logs, waits for every replica of its `network.toml` that is not in `lost_replicas`.

**Cost.** A restore of an older backup with a newer `network.toml` waits until the later replicas run, or are listed as lost. A replica that the file lacks is still not awaited, so step 2 asks for the newest file.

**Test.** `test_recovery_continues_from_the_log_of_an_added_replica`. The rejoin model has the case as `recovery_keeps_the_entries_that_only_added_replicas_have`: empty or restored genesis replicas, with or without
the permission, and polls that no added replica answers. It found [F290](F290-later-poll-lowers-floor-after-loss.md). Without the wait, two leaders commit different entries after five steps.
