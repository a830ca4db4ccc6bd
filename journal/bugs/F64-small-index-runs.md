# One replica's small `index_run_bits` exhausted the descriptors of others

Status: fixed

A model testing stored data found it. A replica with the default was rebuilt from one with 6. Both later exited with "Too many open files", although the setting had been corrected.

**Cause.** A date kept the run size of its first file, a snapshot carried it to other replicas, and the date of request keys never ends. Each run keeps a descriptor.

**Fix.** An insertion first rewrites a date whose runs have under 2^16 entries, if the replica's own setting is larger, or if the date has 128 runs. Each replica has its own files, and the certified checksums ignore order, so no result changes.

**Rejected.** A cache of descriptors: a date is also limited to 2^17 runs. Raising the minimum: it breaks valid configurations, and repairs no stored index.

**Cost.** That insertion waits while the date is rewritten: at most four million entries, unless 0.5.0 let it grow further. The default never rewrites.

**Test.** `small_runs_are_rewritten_when_they_are_many_or_the_setting_is_larger`.
It fails [without the fix](../restored-checks.md#tests-that-had-never-failed).
