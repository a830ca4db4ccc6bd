# F513: one FIX cancellation blocked its session for ever

Status: fixed

A model that had not written the connector found it before a release.

**Symptom.** A cancellation had 30,000 characters in tag 880. Neither it nor any later report got an AR.

**Cause.** The id went into the URL of a look-up, which was too long. No error of a request becomes a rejection, and the report was stored, so the connector kept repeating it.

**Fix.** An id of more than 128 bytes is rejected without a look-up.

**Test.** `fix::report::tests::cancellation_of_an_overlong_id_is_rejected_without_a_lookup`.
