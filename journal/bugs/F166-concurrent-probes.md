# F166: of two standbys that start together on copies of a promoted directory, one takes over

Status: fixed

A model testing the partial fix of K23 found it. It is minor.

**Symptom.** A promoted node ran, and was healthy. Two copies of its directory, at other paths and with `standby = true`, were started 0 to 100 ms apart. One became a standby, and the other superseded the original after 3 s.
`docs/member.md` says that such a copy asks whether the original runs, and is then a standby (M8). It showed in 4 of 4 starts without any fault. A single copy becomes a standby.

**Cause.** `record_probes` (`kairn-member/src/liveness.rs`) passes probes through a `watch` channel, so of those in one page of the stream only the last is answered. The first copy polls for the key of its own probe.

**Fix.** The active node queues the probes, and answers each.

A copy that was taken while the promoted node ran 0.5.0 has no `last-run`, so it sent no probe, and took over from the upgraded original. A directory without that file now probes too.

**Cost.** The first start of a promoted node with `standby = true` after the upgrade takes 3 s longer.

**Tests.** The [lease](../lease.md) has since replaced the probes. `two_identical_copies_that_start_together_take_over_only_if_the_original_has_stopped` and `standby_on_a_copy_from_release_0_5_0_does_not_take_over` (kairn-member).
