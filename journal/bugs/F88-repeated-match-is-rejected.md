# F88: a repeated match is rejected once its date has expired

Status: fixed

**Found by** a model testing the core.

**How it showed.** A group that had matched a trade was sent again after the retention floor had passed its date, and got `DateOutsideWindow`.

**Cause.** The numbers of duplicates are not stored, but read from the index again. That was refused below the retention floor, although the ids stay down to the index floor.

**Fix.** The repeat gets its first answer down to the index floor. Below it, it gets `SequenceOutsideWindow`, which says nothing about the outcome. A repeat
changes no state and emits no event, so this needs no new rules.

**Test.** `repeated_match_is_never_rejected_for_its_date` (kairn-ledger).
