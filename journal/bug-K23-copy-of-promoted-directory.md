# K23: a member can be left with no active node

Status: open

It was on record. A model testing the operator's tools showed one case: a standby that starts on a copy of a promoted node's directory takes over from that node, and nobody acts once it is stopped.
The two races of claims in [standby.md](standby.md) remain too. `kairn promote` ends each case.

**Cause.** A promoted directory ignores `standby = true`, and a copy has the same node id.

**Why it is open.** A copy cannot be told from the same node on a restored disk or another machine, which the manual promises to start active. Binding the id to the path and the
machine would leave no active node after such a move, which is the same failure. Set up a standby with an empty directory.

**Test.** `standby_on_a_copy_of_a_promoted_directory_does_not_take_over` is expected to fail.
