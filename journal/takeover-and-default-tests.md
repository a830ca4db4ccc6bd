# Independent tests of the takeover, the quorum and the close-out

A model that wrote none of this code read it, and then tested `bf180f47` on real processes: three replicas, batches of 500 ms, and a lease of 2 s. Each case ran once, unless it failed.

## What failed

| Find | Trigger | Without the trigger |
|---|---|---|
| [F428](bugs/F428-replaced-node-reports-copied-stop.md): a node answered that both nodes had a stop of funding, and the other one paid | It was replaced without knowing it, and had a copy of the new node's earlier stop, which a resumption had ended. | It answered that the stop was not in effect. |
| [F427](bugs/F427-close-out-of-split-trade-stops-node.md): a node stops | A split trade is cancelled by its id in a default. | A cancellation for the counterparty passed. |
| [F426](bugs/F426-replaced-node-sends-old-rows.md): an old row settles | A bulk instruction, or a rejection of other terms, at the new node. | A rejection of the same row removed it. |
| [F425](bugs/F425-leaked-issuer-key-adds-recovery-key.md): a rotation does not end a leak | The issuer has no recovery key. | The second recovery key was rejected. |

## What held

| Subject | Cases |
|---|---|
| A rejected row does not settle through its copy | The standby was down or paused at the rejection. It then took over, also without its checkpoint, or met an active node that had restarted or lost its disk. |
| No payment after a stop | The ledger had it, and an unlinked standby was paused. Both nodes had it, and the active one lost its disk, with and without a restart of the standby. |
| No needless takeover | A pause, a default, and each replica paused for 5 s. Ten alternating pauses of the two nodes, 4 s each, gave one takeover. |
| Renewal requests beside commands | 50 withdrawals, timed to meet the requests, each applied once. |
| A restore | Both old directories were refused. An empty standby that started first took over, and `kairn promote` returned the role. |
| The quorum | The command line refused an outsider's approval, a repeated proposal, and proposals from before one and two restores. An officer's key read no backlog, supply, stream or backup. A replaced operator's key was refused. |
| A close-out of 15 trades | Split, dated, linked, held, disputed and unmatched ones, with either or both parties in default, a pause, a reinstatement, crashes and rebuilds of both nodes. Statements verified, and the audit passed. |
| A removal, with two gateways | An unmatched, dated or split trade prevented it. Afterwards, gateways and members restarted, another pair settled, and a backup was restored and audited. |

## Not tested

- An upgrade with a node of 0.6.0. By the code, a standby that is upgraded first takes over, and reports rules 6 before the other node's queued rows can dispute a trade. The upgrade's steps now give the order.
- Forged approvals that bypass the command line. The ledger's check was only read.
- Any of this under load, or with a partition that no paused or killed process can imitate.
