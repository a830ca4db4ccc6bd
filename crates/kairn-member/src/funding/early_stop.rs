//! A funding stop that arrives while the node waits for the cluster.
//!
//! A local stop has a version, whose epoch the node does not know yet. So the request is kept here and in a
//! file, and becomes a local stop before the node can answer a call. The file may be an old copy, so each
//! stop has an id, which the ledger records as a request key before any later setting. A node that is not
//! active discards its stops, and has the ledger record their keys once it is active again.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc};

use kairn_platform::Environment;
use kairn_protocol::{Command, RequestKey};
use kairn_storage::{read_value, write_value};
use tokio::sync::Mutex;

use super::switch::{STOP_COMMAND, get_start_version};
use crate::{
    MemberError,
    context::Context,
    continuity::retry_query,
    disk::{Disk, ValueFile},
};

/// It holds one stop id for each process that took a stop.
fn get_early_stop_file() -> ValueFile {
    ValueFile::new("funding-stop-early", b"KAIRNMFE")
}

/// It holds the ids of the discarded stops whose keys the ledger may lack.
fn get_discarded_stop_file() -> ValueFile {
    ValueFile::new("funding-stop-discarded", b"KAIRNMFD")
}

fn read_stop_ids(disk: &Disk, file: &ValueFile) -> Result<BTreeSet<u64>, MemberError> {
    Ok(disk.read(file)?.unwrap_or_default())
}

fn create_stop_key(stop_id: u64, command: &Command) -> RequestKey {
    RequestKey::new(format!("\0early stop {stop_id}").as_bytes(), command)
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Waiting,
    StopRequested {
        stop_id: u64,
    },
    /// The node has started, and takes requests itself.
    Closed,
}

pub struct EarlyStop {
    environment: Environment,
    data_directory: PathBuf,
    phase: Arc<Mutex<Phase>>,
}

impl EarlyStop {
    pub fn new(environment: Environment, data_directory: PathBuf) -> Arc<Self> {
        Arc::new(Self { environment, data_directory, phase: Arc::new(Mutex::new(Phase::Waiting)) })
    }

    /// Returns false, and changes nothing, if the node has started.
    pub async fn request_stop(self: &Arc<Self>) -> Result<bool, MemberError> {
        let (stop, mut phase) = (self.clone(), self.phase.clone().lock_owned().await);
        let store = move || {
            let Self { environment, data_directory, .. } = &*stop;
            let stop_id = match *phase {
                Phase::Waiting => environment.generate_u64(),
                Phase::StopRequested { stop_id } => stop_id,
                Phase::Closed => return Ok(false),
            };
            *phase = Phase::StopRequested { stop_id };
            let ValueFile { path, format } = get_early_stop_file();
            let path = data_directory.join(path);
            environment.file_system.create_directory(data_directory)?;
            let mut stop_ids: BTreeSet<u64> =
                read_value(environment, &path, format)?.unwrap_or_default();
            stop_ids.insert(stop_id);
            write_value(environment, &path, format, &stop_ids)?;
            Ok(true)
        };
        self.environment.run_disk_job(store).await
    }

    /// Hands any stop to the node of `context`, which has its role and has not started its tasks.
    /// Returns the keys for [`send_early_stops`].
    pub async fn transfer_stop(&self, context: &Context) -> Result<Vec<RequestKey>, MemberError> {
        let mut phase = self.phase.lock().await;
        let mut stop_ids =
            context.disk.run(|disk| read_stop_ids(disk, &get_early_stop_file())).await?;
        if let Phase::StopRequested { stop_id } = *phase {
            stop_ids.insert(stop_id);
        }
        let (role, mut keys) = (context.role.get_state(), Vec::new());
        for stop_id in stop_ids.iter().filter(|_| role.check_active().is_ok()) {
            let key = create_stop_key(*stop_id, &STOP_COMMAND);
            if retry_query(|| context.client.get_request(key.key)).await?.is_none() {
                context.funding_switch.add_local_stop(context, get_start_version(context)).await?;
                keys.push(key);
            }
        }
        if keys.is_empty() && !stop_ids.is_empty() {
            if role.check_active().is_err() {
                store_discarded_stops(context, stop_ids).await?;
            }
            remove_stop_file(context).await?;
        }
        *phase = Phase::Closed;
        Ok(keys)
    }

    /// Takes requests again, after the node has stopped.
    pub async fn reopen_requests(&self) {
        let mut phase = self.phase.lock().await;
        if *phase == Phase::Closed {
            *phase = Phase::Waiting;
        }
    }
}

/// Sends a stop with each of `keys`, which every request to this node supersedes.
pub async fn send_early_stops(context: &Context, keys: Vec<RequestKey>) -> Result<(), MemberError> {
    if keys.is_empty() {
        return Ok(());
    }
    let version = get_start_version(context);
    let stops = keys
        .into_iter()
        .map(|key| context.send_versioned_command(STOP_COMMAND, Some(key), version));
    futures::future::try_join_all(stops).await?;
    // The ledger may lack the keys of a node that was superseded meanwhile.
    if context.role.check_active().is_err() {
        let stop_ids = context.disk.run(|disk| read_stop_ids(disk, &get_early_stop_file())).await?;
        store_discarded_stops(context, stop_ids).await?;
    }
    remove_stop_file(context).await
}

async fn store_discarded_stops(
    context: &Context,
    mut stop_ids: BTreeSet<u64>,
) -> Result<(), MemberError> {
    let store = move |disk: &Disk| {
        stop_ids.extend(read_stop_ids(disk, &get_discarded_stop_file())?);
        disk.write(&get_discarded_stop_file(), &stop_ids)
    };
    context.disk.run(store).await
}

/// Has the ledger record the key of each discarded stop, so that an old copy of its file has no effect.
/// It keeps the ids if the node is not active.
pub async fn invalidate_discarded_stops(context: &Context) -> Result<(), MemberError> {
    let stop_ids = context.disk.run(|disk| read_stop_ids(disk, &get_discarded_stop_file())).await?;
    if stop_ids.is_empty() {
        return Ok(());
    }
    let no_op = Command::InstructTrades(Vec::new());
    for stop_id in stop_ids {
        // A rejection leaves the key recorded too.
        context.send_policy_command(no_op.clone(), Some(create_stop_key(stop_id, &no_op))).await?;
        if context.role.check_active().is_err() {
            return Ok(());
        }
    }
    context.disk.run(|disk| disk.remove(&get_discarded_stop_file())).await
}

async fn remove_stop_file(context: &Context) -> Result<(), MemberError> {
    context.disk.run(|disk| disk.remove(&get_early_stop_file())).await
}
