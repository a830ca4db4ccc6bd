# F150: a member that is admitted again after a restore pays before it has resumed funding

Status: fixed

A model testing the loss runbook found it, with a held trade that settled. It is the same bug as [F145](F145-readmitted-member-pays-after-restore.md), which has the cause, the fix and the test.
