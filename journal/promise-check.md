# An independent check of the promises

## Problem

The checker in `kairn-testkit` was written with the product, and runs in its harness. The faults of
earlier releases appeared when runbooks followed each other quickly, on real processes.

## Method

`tools/promise_check` was written from the brief and the user documentation, without reading the testkit. It founds a network
with the documented commands, and uses only the command line and the Python client.

```sh
python3 tools/promise_check target/debug/kairn --seed 1    # about 3 minutes; --duration SECONDS repeats the faults
```

It needs Linux namespaces, `ip`, libfaketime and the Python client. `report.py` lists the 25 promises. A promise without any check fails the run.
`test_checker.py` corrupts a correct record once for each rule. The seed fixes the load and the order of faults, but not their timing.

- **Network.** 5 replicas and 2 gateways, each in a network namespace; 7 members, of which 3 have a standby; batches of one second.
- **Load.** Up to 3,000 uneven trades a second, with duplicates from both parties, conflicts, a matched agreement, low balances, a lasting backlog,
  batch, daily and standing caps, holds, cancellations, funding stops, and deposits and withdrawals that are repeated under their keys.
- **Faults.** Three sequences run concurrently. Replicas: kills, pauses, a restart of all with one declared lost, erased and old disks in turn,
  a replacement, partitions (minority, no majority, one-way), and wrong clocks of a minority and of a majority. Members: kills, pauses, old and erased disks,
  takeovers with the old node resumed, and a key recovery. Gateways: loss of all, pauses, one-way partitions, and 64,000 trades at once against a quota of 10,000 a batch.
  A restore and a lost majority come between them.
- **Loss of data.** Answers from the start of the backup until the recovery are exempt. Their requests are repeated, and those answers are checked.

### Replicas on other machines

A kill keeps the page cache, so only real machines test a power loss. In this mode the check runs the members and the gateways, and injects their faults.
Whoever owns the replicas' machines injects any faults there that lose no majority of disks, at times that the check need not know.

```sh
python3 tools/promise_check kairn --create genesis --replica one:7400 --replica two:7400 --replica three:7400
kairn replica --config genesis/network/replicas/1/replica.toml    # on each machine, with its id and a copy of genesis
python3 tools/promise_check kairn --attach genesis --duration 240
```

The faults may start once it prints `the load has started`, and must end within `--duration`. No outage may last 90 s. Each run needs new replicas.

## Findings

Three runs of a debug build of 5cac632, concurrently on a busy machine, took 180 to 190 s, and had 181,000 to 207,000 trades each.

1. **An abandoned cursor was accepted (seed 1).** The survivors of a lost majority were the old leader and a follower, with an uncommitted tail.
   The lost majority had committed other entries at those indexes. Recovery committed the tail, and the new epoch's `first_index` came after it, so a cursor
   inside it counted as shared. The back office booked a withdrawal twice, and missed trades. It occurs only if the old leader survives.
2. **`funding_called` omits carried trades (all seeds).** The check first expected the net of new and retried trades, as `docs/settlement.md` said, and
   failed for 423 to 493 calls a run. `docs/commands.md` then defined a call's positions as the net of the new trades, and `retried` as only the carried trades that
   were tried. The check now requires equality with that net. The event has no figure for the carried trades, so their frozen positions are not checked.
3. **The runbook for a loss of data** repeated holds and cancellations before the trades that they name, and left a member that had failed over without an active node.
4. Two restores cannot read one backup directory at once. `kairn status` exits with 1 during a pause. Events have no cursors of their own, so a client reverses whole pages after a restore.

## Not covered

Power loss (a kill keeps the page cache), separate machines, damaged files, dishonest nodes, suspension, upgrades, the peak rate, and the work of exclusion.
Signatures are checked only by `kairn audit` and `kairn verify`.
