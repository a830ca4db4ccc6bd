# F359: funding stayed open while the links between sites flapped

Status: fixed

A model testing three sites found it.

**Symptom.** One member node was dead, and the links between the sites dropped for 1.2 s in every 6 s. Trades were acknowledged, but no batch settled until the flapping ended, after 68 s. `stalled` named no member.

**Cause.** For three funding timeouts after each outage, the leader treated the calls as unreadable, so that members could reconnect. That time counted towards no limit, so the limit of [F51](F51-returning-replica-causes-handovers.md) was never reached.

**Fix.** Every replica sums the time for which a batch's calls were readable, and from the second interruption that sum closes funding. The warning `funding_awaited` names the awaited members. See [funding-timeouts.md](../funding-timeouts.md).

**Tests.** `repeated_outages_do_not_keep_funding_open`, `time_as_a_follower_counts_towards_the_limit_of_a_batch` and `batch_settles_while_all_links_flap_and_a_member_does_not_answer`.
