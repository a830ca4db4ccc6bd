# K2: two processes of one replica lost a settled trade

Status: fixed

Seed 20010464 of the simulation found it, and release 0.5.0 narrowed assumption A2 and changed the harness. A model testing the replicas then showed it on real processes:
a leader moved to a second machine while the first kept running, and a trade that had been verified as settled was lost.

**Cause.** Rejoin bounds what earlier processes have promised. One that still runs goes on acknowledging, and its successor does not know of that.

**Fix.** Each process has a generation above those of its predecessors, and every consensus message carries the highest known generation of each replica (`generations.rs`, `fence.rs`).
A replica stores that vector, refuses the requests and replies of a lower generation, and checks again before it replies. A process that has floors and learns of a newer one exits.
Floors count only for the generation under which they were requested. In the simulation, a killed replica's tasks can reconnect again.

**Rejected.** Refusing the old process only at the peers that the new one has called: with five replicas, an uninformed leader counts it together with an informed follower.
Plain counters: an empty disk starts below an aborted predecessor that only a stopped peer remembers, and exits when that peer returns. A generation is therefore at least the Unix time.

**Limits.** The fence is complete only when no replica runs 0.5.0, and a sole replica has no peer to keep it. If a predecessor's clock was ahead, and only a stopped peer
has a record of it, that peer's return stops the one sound successor; its restart repairs that.

**Cost.** About 90 bytes in each append and reply with five replicas, and one synced file on each replica when a peer starts.

**Tests.** `older_of_two_processes_commits_nothing_and_stops`, `older_process_stays_fenced_after_a_power_loss_on_all_other_machines`, and two cases of the rejoin model.
