# F288: a delayed revocation takes a later increase of the standing cap

Status: fixed

**Found by** a model that read the order of requests against the guarantees.

**How it showed.** A revocation timed out in transit. The back office then raised the standing cap, and got a confirmation. When the revocation arrived, it removed that increase too, so the member could be excluded from a batch that it had funded. The manual stated this exception, but the guarantee on delayed requests had none.

**Cause.** `Change::list_for_command` (`kairn-member/src/request_order.rs`) did not record an increase, so nothing could supersede a revocation.

**What failed.** An increase was made to supersede the revocations that began before it, as a release supersedes a hold. That was undone, because it caused [F313](F313-rejected-increase-supersedes-revocation.md): the refused revocation left the whole earlier cap in place,
and the member was debited under it. This bug only makes trades wait. A right fix revokes the earlier cap and keeps the later increase, which needs a new ledger command.

**Fix.** Under [rules 6](../rules-6.md#instructions) the ledger keeps a cap's increases by version, and a revocation takes only the earlier ones.

**Test.** `delayed_revocation_leaves_a_later_increase` (kairn-member-api).
