# A member node that is upgraded from 0.4.0 after a restore mistakes its history

Status: open

**Found by** two models, testing the operator's tools and recovery.

**Symptom.** The replicas were upgraded and restored while a member ran 0.4.0. After its own upgrade, (a) its node did not start if it had a queued trade, and (b) a cursor from after the restore got `cursor_abandoned`.

**Cause.** 0.4.0 knows no history epochs. A missing epoch, in the data directory or in a cursor, is taken for that of the genesis.

**Fixed part (a).** A directory without an epoch takes the current one if it holds the certificate of a batch that settled after the restore, and the cluster has the same.

**Open part (b).** The cursor is the same number as one from the abandoned history. The node could accept all such cursors once it has migrated a directory of the new history, but a back office that
had not read since the restore would then keep abandoned settlements, with no error. The refusal is the safer mistake: a back office that follows it reverses valid events, and then reads and books them again.

**Tests.** `directory_without_an_epoch_sends_its_queued_trades_if_it_has_read_the_restored_history`. `accepts_a_cursor_that_release_0_4_issued_after_a_restore` is expected to fail. Both are in kairn-member.
