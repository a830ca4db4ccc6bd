# F288: a delayed revocation takes a later increase of the standing cap

Status: fixed

**Found by** a model that read the order of requests against the guarantees.

**How it showed.** A revocation timed out in transit. The back office then raised the standing cap, and got a confirmation. When the revocation arrived, it removed that increase too, so the member could be excluded from a batch that it had funded. The manual stated this exception, but the guarantee on delayed requests had none.

**Cause.** `Change::list_for_command` (`kairn-member/src/request_order.rs`) did not record an increase, so nothing could supersede a revocation.

**Fix.** An increase by the back office supersedes the revocations of its asset that began before it, as a release supersedes a hold. Increases still commute with each other. Automatic funding takes no part in this order, so it never blocks a revocation.

**Cost.** A revocation that races with an increase from another program of the member can get 409 `superseded`, and must be repeated.

**Test.** `delayed_command_or_funding_setting_is_superseded_by_a_later_one` (kairn-member), its last case.
