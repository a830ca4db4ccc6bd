# F493: a restored day is swept again

Status: fixed

A model testing the sweep found it before a release.

**Symptom.** A backup is from 12:00, the sweep at 18:00, and the restore at 20:00. If the operator resumed before `confirm-time`, the restored day's last batch redeemed the cash a second time.

**Cause.** The node registered its threshold again after any batch of the new history. While the time is unconfirmed, closed batches settle without ending the day.

**Fix.** It waits for an open batch.

**Test.** `tests/test_sweep.py`.
