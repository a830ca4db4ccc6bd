# F390: a delayed release accepts terms that arrived after it began

Status: fixed

A model found it by reading the code behind the promise that closed [F298](F298-conflict-after-id-release.md), and reproduced it on real processes.

**Symptom.** The member released its own held row, which was `queued`, and the request was delayed. The counterparty's trade arrived with other terms, and the row disputed it. The release then got 200 and ended the dispute,
so the trade could settle on terms that the member had not seen.

**Cause.** The node took the accepted terms from its books when the release arrived, and not as of its token.

**Fix.** The process remembers at which position it read each page of its counterparties' trades. A release names no terms of a trade that was read after it began, if a row with that date and id is queued or was rejected since.
It then gets `superseded`. Either condition alone would be wrong: the books can lag behind what the member has seen, and a release that follows the member's sight of the terms must win against a delayed row.

The first version counted the trades that a restarted node reads again as new, and so refused a release that began during the start. The outbox now stores the last number that it has read.

**Test.** `test_delayed_release_accepts_only_terms_from_before_its_token`.
