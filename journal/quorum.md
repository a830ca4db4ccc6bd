# The operator as m of n keys

## Problem

One key was the operator. Its loss during a pause stopped settlement for good (K24), and its theft gave one person every power of the association. That key is also online, because backups and `kairn status` use it.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Who are the n keys? | Principals of their own, *officers*. The operator's key stays, for reads and for sending. | n keys of the one principal. They would share its sequences, so one stolen key could consume each sequence before the others' command. Each would also read backups. |
| Where do approvals go? | A command `Approved` wraps the encoded command. No client path or payload changes. | A tagged field, as first designed. The operator's payloads are positional, because it must work under earlier rules after a restore. A boxed command would let any sender choose the decoder's depth of recursion. |
| How does it apply once? | Its version must exceed the last applied one. The command line takes the time, so two proposals that circulate together both apply, if they are sent in order. | A request key with an expiry. An approved `pause` that was never sent would stay usable, and an expiry would depend on the ledger's clock, which only an approved command can repair. |
| What if a new key is mistyped? | `SetQuorum` also needs the new quorum's approvals. The threshold is below the number of keys. | Trusting the list: one typo would be fatal. |
| How is it sent? | By repeating the command line, which finds its approvals in the file. | A command that sends any file. The checks of `remove-replica` would then have run hours earlier, and `parameters` would undo changes made meanwhile. |

The cost of the last choice is that a command with a default time or batch needs an explicit one, and that `replace-replica` has two rounds of approvals, between which the network has one replica less.

An issuer registers its own recovery key, once, after the operator has permitted that key. If the operator could do it alone, a quorum could take over the central bank, and issue cash. At first the issuer could, and so could a leaked key ([F425](bugs/F425-leaked-issuer-key-adds-recovery-key.md)).

## A defect that reading found

`Admission` may pass a `Settle` before it has that batch's totals, and then must wait for them before any command that changes a limit. That test named the commands, and did not see an `AdmitMembers` or
`SetParameters` inside `Approved`. A replica with late totals could then have differed from the others. Every approved command now waits.
