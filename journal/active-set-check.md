# A check of the active set

## Independent check

A model that had not written the [active set](active-set.md) tried to refute it, against commit 49bc1eea. "Run" means on `kairn-consensus` in simulated time. The rest comes from reading the code.
Paths are in `kairn-consensus/src`, except those that start with `coordinator/`.

### Counterexamples

**1. Two histories after growth to seven replicas (run).**

1. Replicas 4 and 5 are cut off, and the set becomes 1, 2, 3. Copy those three disks.
2. Replicas 4 and 5 return. The operator adds 6 and 7, and more entries commit.
3. Replicas 1 to 3, a minority, start from the copies, and cannot reach 4 to 7.

They poll only each other, and commit other entries at committed indexes, while 4 to 7 commit too. With copies of a whole set they wait for 4 and 5.
`coordinator/rejoin.rs:366` compares the number of added replicas with five, although only three are polled. Omitting nobody while the configuration names a replica that the best log lacks
fixes this for the newest `network.toml` (run). With an old `network.toml`, as on a machine image, the three cannot know of the growth, and still serve (run).

That fix is in, with `three_of_seven_disks_from_a_reduced_set_do_not_serve_with_the_new_config`. The rest cannot be fixed: machines that may restart alone at some time may also do so from complete images
of that time. It was already so for three replicas that grew to seven. Assumption A1 and K15 now say so. Counterexamples 3 and 4 are [F370](bugs/F370-going-back-with-a-reduced-set.md).

**2. An uncommitted reduction blocks four of five replicas (run).** Two replicas are silent for 15 s, and the leader appends the reduction. A third dies before it commits, and the two return.
Nothing commits until the third runs again. This is the known cost in availability, but it begins at the append.

**3. A 0.6.0 replica with the best log can block an election (not run).** The set is whole again, but replica 5 is still catching up, and its log ends with a reduced set. Replicas 1 and 2 die.
Replica 4 has gone back to 0.6.0, and has a longer log than 3. Replica 5 refuses its vote request (`service.rs:147`), and 4 refuses that of 3. Upgrading 4 ends this.

**4. All three voters go back to 0.6.0 at once (not run).** Their leader, 1, restores all five with one entry, which only 1, 4 and 5 store, and commits more with them. Disk 1 goes back to before that entry.
Replicas 1 to 3 restart on the new release without reaching 4 and 5, and lose those commits, although only one disk has rolled back.

### What holds

| case | why |
|---|---|
| A reduction that is not committed | The polled set shrinks only after the voters have (`coordinator/active_set.rs:81-84`, `active_set.rs:79-88`). |
| Reductions under two leaders | Each entry names the membership that it replaces (`active_set.rs:85`), and openraft requires a committed entry of the leader's ballot. Inactive replicas request no votes (`network.rs:220`). |
| Restarts or old disks after an expansion | All three voters store the entry that polls the others (`coordinator/active_set.rs:77`). Run: `two_disks_from_a_reduced_set_wait_for_the_holders_of_later_entries`. |
| Empty disks | `coordinator/rejoin.rs:509` refuses at three of five. |
| Snapshots and purges | `poll.rs:27` reads the log's end and its membership under one lock. The two tests named here purge their logs. |
| A joint change during a reduction | `membership.rs:45` and `:58` exclude the leader's own steps, and restore all five first. |
| A rolling upgrade | Nothing is reduced until every voter has shown support (`active_set.rs:60-70`). |
| A restore from a reduced set | `coordinator/rejoin.rs:366` omits nobody. Run: `backup_of_a_reduced_set_restores_on_any_three_replicas`, with three, two and one of the voters. |

Not checked: real processes, the 0.6.0 binary, `kairn restore` itself, and certificates and history while the set is reduced.
