# A rotation registered a key that had leaked before it

Status: fixed

**Found by** two models following up other testers' leads.

**Symptom.** An interrupted rotation left `key.pem.new` or `key.pem.next`. After the directory leaked, the next rotation registered that file, and reported a new key.
`key recover --new-key key.pem` registered the stolen key again, if the thief had rotated it away.

**Cause.** All three reused an existing file, so that a repeat could finish an earlier attempt. The ledger refuses only keys that are registered now.

**Fix.** `RotationFiles` generates a key for every attempt. An earlier attempt's key is renamed, not removed, because its command may still apply, and nobody can recover the
operator's key. If it turns out to be registered, it is installed, and `key rotate` then rotates again. `key recover` refuses a file that exists, and creates it only once the ledger has the key.
Both commands lock `FILE.lock` (F107), since a concurrent run would otherwise rename the other's key.

**Cost.** A repeat of an applied `key rotate` rotates once more. `key recover` no longer takes a key that was generated elsewhere: copy the one that it writes.

**Tests.** `a_rotation_or_recovery_never_registers_a_key_that_existed_before_it` and `a_rotation_resumes_from_the_key_of_any_earlier_attempt` in `crates/kairn/tests/command_line/keys.rs`.
