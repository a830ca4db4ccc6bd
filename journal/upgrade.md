# Rehearsing the upgrade from 0.4.0

## The problem

The tests of upgrades ran one build, with a switch that made it report older rules. That cannot show what the released
binary does with a new peer's messages, snapshots and log entries. Rules 4 also move state from member nodes into the ledger: idempotency
keys, the funding switch and the holds of `requires_own_record`. A mistake there pays twice, or settles a trade that should wait.

## Options

| option | shows | misses |
|---|---|---|
| One build with an older rules version | the activation | everything that only the old code does |
| Fixtures of stored files | that old files open | a mixed cluster |
| Both ledgers on the same entries | equal bytes under rules 3 | the nodes around the ledger |
| **Both executables, under load** | the whole procedure | rare inputs |

All four are used. The last is `tools/rehearse_upgrade.py`. It needs the previous release's executable, so it is not among the tests.

For the third, 200 of the auditor's random histories under rules 3 were replayed once through the ledger of 0.4.0. They include every
command of rules 4, which both must reject alike. All 228,014 entries gave equal outcomes, events and snapshots.

## What it found

- **The audit of 0.4.0 reports a violation once any member has reported rules 4**, because members could not send that command.
  The first procedure upgraded auditors last, before the activation. They now go first.
- With the default interval of 60 batches, no snapshot is taken while the replicas differ. The script now takes one
  every two batches, and waits for each replica to publish one after each restart.

## That the script can fail

It failed, as it should, with `requires_own_record` left off, and with one withdrawal repeated under another key.

It passed one run each with these changes: five replicas; every node erased at its upgrade; two member nodes taken back to 0.4.0 on empty
directories and upgraded again; SIGKILL in place of SIGTERM, with every member node killed three times during the activation.

## The release checks of 0.5.0

These ran on a release build of 3be5c85, with data on tmpfs. They ran concurrently on 32 cores at a load average of about 130, so their latencies are no benchmark. Every run passed.

| check | seeds | result |
|---|---|---|
| `tools/rehearse_upgrade.py` from 0.4.0 | two runs | 7,084 and 6,533 trades settled |
| `tools/rehearse_runbooks.py` | three runs | two include the new step below |
| `tools/promise_check` | 90840, 90880 | no violation of 29 promises; 880,235 trades settled, 8 losses of data |
| `tools/promise_check --recoveries --duration 240` | 90841, 90851, 90881 | no violation; 923,381 trades settled, 25 losses of data |
| `kairn bench --batches 12 --faults all` | 90842, 90882 | 4.8 million trades settled in each; longest gaps in acknowledgements 5.1 and 6.8 s, at `restart-all` |
| the same with `--gateways 4` | 90843, 90883 | the same, with gaps of 1.2 and 2.7 s |

Neither script checked that every running member node stops after a restore. The promise check required it only of a node with a lost certificate, and the
runbook rehearsal stopped the nodes first. From seed 90851 on, the promise check requires it of every node. The rehearsal has a new step, which restores a backup that has every
trade and batch while the nodes run. That step fails on b33a73f, which precedes the change.
