# A fair TigerBeetle driver

## Problem

The first driver had run only against a mock. Against a real server its balances were right, but:

- The package's `ClientSync` converts every transfer and result in Python. The busiest of eight client
  processes used 0.75 to 0.81 of a core, so the figure was partly the driver's.
- Each process generated its own time-ordered ids, so the cluster saw interleaved sequences.
- `ClientSync` has no timeout, so a run would hang when the replicas exit. They do exit at
  `--limit-storage`: 2,000,000 trades exceeded 7 GiB, and took 9.8 GiB with random ids. 1,000,000 take 3.0 to 4.6 GiB.

## Options

TigerBeetle 0.18.2, client 0.17.9, one replica on tmpfs, 1,000,000 trades, time-ordered ids, twelve cores
of a busy shared machine, three alternating runs. These figures compare drivers, not systems.

| Driver | Trades a second | Driver's CPU |
|---|---|---|
| `ClientSync` in eight processes | 122,812; 125,404; 111,939 | 0.75 to 0.81 of a core in the busiest of eight |
| Transfers encoded beforehand, four sessions of the native library in one process | 172,979; 157,617; 87,227 | 0.07 to 0.11 of one core in all |

The second is kept. Its slow third run was not the driver's limit, at 0.07 of a core; other load on the
machine is the likely cause. Server 0.17.9 gave 171,631 and 143,318, within the same noise.

The native library is reached through `tigerbeetle.bindings`, which is lower-level than the package's
documented interface. `requirements.txt` pins the version, and the tests decode the driver's bytes with the
package's own structures.

## What made no difference

One run each, four or five servers at once on the twelve cores, so only large effects would show.

- Sessions, unpaced: 69,936 trades/s with one, 71,506 with two, 75,683 with eight.
- One ledger for all assets, on the guess that 60,000 ledgers burden the ledger index: 75,036 with four
  sessions. One ledger per asset stays, because it stops a transfer between different assets.
- Sessions at 40,000 trades/s: p50 was 23, 30, 42 and 50 ms with one, two, four and eight, and p99 was
  565, 369, 592 and 749 ms. More sessions did not help. Three replicas with the cores to themselves and two
  sessions gave p50 22 ms and p99 108 ms.

## On separate machines

One run each on five 8-core machines: 127,866 trades/s with four sessions, 145,412 with eight, and 71,192 with random ids. On five other
machines, just after runs of Kairn had written and deleted about 20 GB on them, eight sessions gave 24,366 and 27,252, and a paced run
held only 26,039. The disks are the likely cause, but were not measured. The higher figures are the ones compared.

## Side by side on one machine

Five TigerBeetle replicas that share one disk gave 54,942 trades/s, and 126,230 on a tmpfs (one run each). They wrote 22 GB for 1,000,000 trades. So the disk does
matter that much, which supports the guess above, and the comparison in `measurements-0.4.md` uses a tmpfs for all three systems.
