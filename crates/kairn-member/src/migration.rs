//! Converts a data directory of format 1. Each step can be repeated after a crash.

use std::{collections::BTreeSet, sync::Arc};

use kairn_client::Client;
use kairn_protocol::{LogIndex, TradeNumber};
use kairn_storage::StorageError;

use crate::{
    MemberError,
    archive::{get_checkpoint_file, ignore_corruption},
    books::{FinishedRequest, Format1Checkpoint},
    disk::{Disk, ValueFile},
    early_rules::read_confirmed_commands,
    funding::get_stop_file,
    outbox::RecoveredOutbox,
};

pub(crate) async fn migrate_directory(
    disk: &Arc<Disk>,
    client: &Client,
    outbox: &mut RecoveredOutbox,
) -> Result<(), MemberError> {
    migrate_checkpoint(disk, client, std::mem::take(&mut outbox.format_1_requests)).await?;
    let stop_sequence = outbox.highest_sequence + 1;
    let migrate_switch = move |disk: &Disk| {
        let switch_file = ValueFile::new("funding-switch", b"KAIRNMFS");
        if disk.read(&switch_file)? == Some(false) {
            disk.write(&get_stop_file(), &stop_sequence)?;
        }
        [switch_file, get_index_file(), get_holds_file()].iter().try_for_each(|it| disk.remove(it))
    };
    disk.run(migrate_switch).await
}

/// If it holds an index, the outbox may lack the idempotency keys after that.
fn get_index_file() -> ValueFile {
    ValueFile::new("confirmed-index", b"KAIRNMCI")
}

fn get_holds_file() -> ValueFile {
    ValueFile::new("policy-holds", b"KAIRNMPH")
}

/// Moves the idempotency keys and the policy's holds into the checkpoint.
async fn migrate_checkpoint(
    disk: &Arc<Disk>,
    client: &Client,
    mut requests: Vec<FinishedRequest>,
) -> Result<(), MemberError> {
    let read = |disk: &Disk| ignore_corruption(disk.read(&get_checkpoint_file().with_version(1)));
    let checkpoint: Format1Checkpoint = match disk.run(read).await {
        Ok(Some(checkpoint)) => checkpoint,
        Err(MemberError::Storage(error))
            if matches!(*error, StorageError::UnsupportedVersion { .. }) =>
        {
            return Ok(());
        }
        result => return result.map(drop),
    };
    let read = |disk: &Disk| {
        let index = disk.read::<Option<LogIndex>>(&get_index_file())?.flatten();
        Ok((index, disk.read::<BTreeSet<TradeNumber>>(&get_holds_file())?.unwrap_or_default()))
    };
    let (confirmed_index, policy_holds) = disk.run(read).await?;
    let confirmed_index = confirmed_index.unwrap_or(checkpoint.cursor);
    let unconfirmed = confirmed_index..checkpoint.cursor;
    let commands = read_confirmed_commands(client, checkpoint.member, unconfirmed).await?;
    requests.extend(commands.iter().filter_map(FinishedRequest::from_recorded));
    let write = move |disk: &Disk| {
        let policy_holds = policy_holds.into_iter().map(|trade| (trade, confirmed_index));
        disk.write_checkpoint(&checkpoint.upgrade(requests, policy_holds.collect()))
    };
    disk.run(write).await.map(drop)
}
