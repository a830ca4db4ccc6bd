# K23: a member can be left with no active node

Status: fixed

It was on record. A model testing the operator's tools showed one case: a standby that starts on a copy of a promoted node's directory takes over from that node, and nobody acts once it is stopped.
The two races of claims in [standby.md](../standby.md) remain too. `kairn promote` ends each case.

**Cause.** A promoted directory ignores `standby = true`, and a copy has the same node id.

**First fix.** The files cannot tell a copy from the same node on a restored disk, which the manual promises to start active. So a promoted directory with `standby = true` that finds itself at another
path, machine id, host name or boot id asks whether the original still runs (`liveness.rs`). It sends a command without an effect, which the active node sees in its stream and answers under a request key.
With an answer, the directory becomes a standby's for good. Without one it starts active, as before.

The boot id tells a clone of the machine from a restart of the process, and the host name tells two containers apart. On real processes, a copy ran in a mount namespace with the same path and machine id, and another boot id.
It took over before, and now becomes a standby. With the original killed, it was active after 5.5 s, and a plain restart after 1.5 s, on a loaded machine.

**Cost.** The first start of a promoted node after a move or a reboot, or in a new container, takes 3 s longer. The copy signs that one command before it has a role.

**Rejected.** Making every such directory a standby leaves no active node after a restore on another machine, or a restart in a container with a new machine id.

**Fix.** That missed a copy with the same path, machine id, host name and boot id. With the [lease](../lease.md), such a directory requests a renewal at every start, unless its last run ended in an orderly way.
After either race, the superseded node takes over when the lease has expired, unless `takes_over` is false.

**Cost.** A promoted node with `standby = true` restarts 3 s later after a crash.

**Tests.** `two_identical_copies_that_start_together_take_over_only_if_the_original_has_stopped`, and `nodes_with_flapping_links_do_not_take_turns_and_a_lasting_loss_is_still_covered`.
