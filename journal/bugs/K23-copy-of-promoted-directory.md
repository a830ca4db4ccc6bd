# K23: a member can be left with no active node

Status: open

It was on record. A model testing the operator's tools showed one case: a standby that starts on a copy of a promoted node's directory takes over from that node, and nobody acts once it is stopped.
The two races of claims in [standby.md](../standby.md) remain too. `kairn promote` ends each case.

**Cause.** A promoted directory ignores `standby = true`, and a copy has the same node id.

**Fixed part.** The files cannot tell a copy from the same node on a restored disk, which the manual promises to start active. So a promoted directory with `standby = true` that finds itself at another
path, machine id, host name or boot id asks whether the original still runs (`liveness.rs`). It sends a command without an effect, which the active node sees in its stream and answers under a request key.
With an answer, the directory becomes a standby's for good. Without one it starts active, as before.

The boot id tells a clone of the machine from a restart of the process, and the host name tells two containers apart. On real processes, a copy ran in a mount namespace with the same path and machine id, and another boot id.
It took over before, and now becomes a standby. With the original killed, it was active after 5.5 s, and a plain restart after 1.5 s, on a loaded machine.

**Cost.** The first start of a promoted node after a move or a reboot, or in a new container, takes 3 s longer. The copy signs that one command before it has a role.

**Rejected.** Making every such directory a standby leaves no active node after a restore on another machine, or a restart in a container with a new machine id.

**Still open.**

- A copy with the same path, machine id, host name and boot id looks like a restart. That takes two containers on one host. Probing there would delay each restart of a promoted node beyond the funding timeout. An original that runs 0.5.0, or is cut off, does not answer.
- In both races, the ledger shows exactly what it shows after a real takeover by a node that has since stopped. A superseded node must then stay superseded until it is promoted, also if a probe gets no answer:
  the back office uses the other node, which may only be restarting.

**Tests.** `standby_on_a_copy_of_a_promoted_directory_takes_over_only_if_the_original_has_stopped`, and `standby_on_a_clone_of_the_machine_takes_over_only_if_the_original_has_stopped`. `standby_on_a_copy_with_the_same_path_and_machine_id_does_not_take_over` is expected to fail.
