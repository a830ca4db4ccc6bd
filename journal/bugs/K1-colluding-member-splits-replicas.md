# K1: a member with a gateway or the leader makes replicas diverge

Status: fixed

**Found by** a model reviewing release 0.5.0; see [the review](../review-0.5.md).

**How it showed.** A member tagged an unsigned command for two of five replicas, and a gateway passed the tags on. Those two applied the command, the others
rejected it, and the two stopped at every replay.

**Cause.** A replica took its own tag in place of the signature. A tag convinces one replica only, so no scheme that skips verification survives collusion.

**Fix.**

- The leader removes the tags of every bundle. That ends collusion with a gateway as soon as the leader is upgraded.
- Preparation verifies every signature. From rules 5 a logged tag counts for nothing, which ends collusion with the leader.
- Members no longer compute tags, and gateways no longer verify. `verify_all_signatures` and `skip_endorsement` still load, and have no effect.

Ignoring tags under rules 4 too was rejected: on a log that holds such a command, an upgraded replica would differ from one of 0.5.0.

**Cost.** Each replica verifies every signature; [the measurements](../measurements-0.5.md#the-cost-of-release-060) give the cost.

**Tests.** `replicas_stay_equal_when_a_member_and_a_gateway_collude` (kairn-replica), `logged_endorsement_replaces_the_signature_only_before_rules_5`
(kairn-ledger), and the seeded forgery test, whose member now colludes with the forger. They replace the test that required collusion to succeed. The planted
defect `signature-not-checked` replaces `tags-not-checked`, whose code no simulated leader reaches.
