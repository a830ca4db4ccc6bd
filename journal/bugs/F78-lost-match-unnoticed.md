# F78: a node started normally although a restore had lost its match, conflict hold or funding setting

Status: fixed

A model testing the member node found it, also after an orderly stop. The trade that had been held settled for 9,000,000.

**Cause.** The outbox kept evidence only of groups with an accepted row, and of the back office's commands.

**Fix.** It writes `Record::Confirmed` for every other applied group and funding setting, and writes the highest again at each purge.

**Test.** `node_notices_that_a_restore_lost_its_match_or_its_funding_stop`.
