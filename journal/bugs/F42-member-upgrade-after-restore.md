# A member node that is upgraded from 0.4.0 after a restore mistakes its history

Status: retired

**Found by** two models, testing the operator's tools and recovery.

**Symptom.** The replicas were upgraded and restored while a member ran 0.4.0. After its own upgrade, (a) its node did not start if it had a queued trade, and (b) a cursor from after the restore got `cursor_abandoned`.

**Cause.** 0.4.0 knows no history epochs. A missing epoch, in the data directory or in a cursor, is taken for that of the genesis.

**Fixed part (a).** A directory without an epoch takes the current one if it holds the certificate of a batch that settled after the restore, and the cluster has the same.

**Open part (b).** The cursor is the same number as one from the abandoned history. The node could accept all such cursors once it has migrated a directory of the new history, but a back office that
had not read since the restore would then keep abandoned settlements, with no error. The refusal is the safer mistake: a back office that follows it reverses valid events, and then reads and books them again.

**Why no node can decide it.** Take two runs with the same restore, in which the member rebuilds its node with 0.4.0 and then upgrades it. In one, the back office last read index N before the restore. In the other,
it read N afterwards. 0.4.0 can issue any log index as a cursor, and stores none that it issues. The restored replicas know where the histories part, but not where the lost one ended. So the upgraded node has the same
files, the same cluster and the same request in both runs, and must refuse the first. Any rule that accepts the second accepts the first too.

**Options that failed.**

| option | why not |
|---|---|
| Accept only indexes up to the migrated checkpoint, or only those with an event | The lost history can have issued each of them too. |
| Answer 200 with a page that begins at the fork | A back office that does not handle the `restored` event books those settlements twice. |
| Let a restore skip many log indexes, so that the histories share no number | It would decide later restores, but none that 0.5.0 has made. Snapshots are certified with their index, and the log, the history and the audit assume consecutive ones. Not built. |

**Second review.** Another model tried to refute that argument, and could not. The request has only the number, and in the first run the back office sends nothing to the rebuilt node, so no file or log differs.
A cursor up to the fork is accepted already. One beyond the end of the lost history would be decidable, but only the lost replicas knew that end. The back office alone knows when it read, so only it can decide.

A member avoids the case by upgrading its node before it rebuilds it.

**Tests.** `directory_without_an_epoch_sends_its_queued_trades_if_it_has_read_the_restored_history`. `accepts_a_cursor_that_release_0_4_issued_after_a_restore` is expected to fail. Both are in kairn-member.

**Since 0.7.0** ([upgrade.md](../upgrade.md)). No node upgrades from 0.4.0 directly, so the trigger cannot occur. Both tests, and the fix of (a), are gone.
