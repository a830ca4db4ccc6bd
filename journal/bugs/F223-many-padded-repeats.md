# F223: `kairn submit` never answers a large file of padded ids

Status: fixed

A model testing the fix of [K36](K36-respelled-id-settles-twice.md) noted it, and a run on a network of 0.4.0 reproduced it.

**Symptom.** The repeat of 50,000 trades with ids such as `"P1 "` left 38,083 `unknown`. The command says to repeat the file, which looks up the same first rows again.

**Cause.** The node looks up each padded id, for at most 5 s in each request, and the command sent all of them in one.

**Fix.** The command ends a request after 1,000 padded ids. The same file then got 50,000 `duplicate` in 22 s. Python needs no change, because it repeats only the unanswered rows.

**Test.** `only_padded_ids_end_a_request` checks the split, and failed without it. `test_submit_sends_at_most_1000_padded_ids_in_a_request` fails if the command does not use the split.
No test of the suite runs the whole case, because its result without the fix depends on the machine's speed.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). The search for earlier spellings is gone, with this fix and its test. A node refuses the dates concerned; see [K36](K36-respelled-id-settles-twice.md).
