# K40: a replica that missed a restore by 0.4.0 serves abandoned batches, and a reinstated member's old node stops

Status: fixed

**Found by** a model reading the upgrade procedure, and shown by one testing the operator's tools.

**How it showed.** A replica that had missed such a restore installed a later snapshot, and kept serving its own chunks. Separately, a member that was suspended during an activation
was reinstated with an old node, which exited at the first new event.

**Cause.** 0.4.0 began no history epoch, and chunks were judged by epochs alone. `reinstate` did not look at the rules that the member had reported.

**Fix.** Each chunk is checked against the certificate chain; see K19. `reinstate` refuses a member that has not reported the active rules, unless `--force` is given; see also F109.

**Test.** Those of K19 and F109.
