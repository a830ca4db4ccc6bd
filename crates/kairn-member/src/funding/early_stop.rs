//! A funding stop that arrives while the node waits for the cluster.
//!
//! A local stop is a sequence, which the node does not know yet. So the request is kept here and in a
//! file, and becomes a local stop before the node can answer a call.

use std::{path::PathBuf, sync::Arc};

use kairn_platform::Environment;
use kairn_storage::{read_value, write_value};
use tokio::sync::Mutex;

use crate::{
    MemberError,
    context::Context,
    disk::ValueFile,
    last_run::{LastRun, get_run_file},
};

/// It holds the first sequence of the next node epoch, so an old copy of it undoes no later resumption.
fn get_early_stop_file() -> ValueFile {
    ValueFile::new("funding-stop-early", b"KAIRNMFE")
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Waiting,
    StopRequested,
    /// The node has started, and takes requests itself.
    Closed,
}

pub(crate) struct EarlyStop {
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
            if *phase == Phase::Closed {
                return Ok(false);
            }
            *phase = Phase::StopRequested;
            let Self { environment, data_directory, .. } = &*stop;
            let (run_file, stop_file) = (get_run_file(), get_early_stop_file());
            environment.file_system.create_directory(data_directory)?;
            let run: Option<LastRun> =
                read_value(environment, &data_directory.join(run_file.path), run_file.format)?;
            let sequence = run.map_or(u64::MAX, |run| run.node_epoch.next().claim_sequence());
            write_value(
                environment,
                &data_directory.join(stop_file.path),
                stop_file.format,
                &sequence,
            )?;
            Ok(true)
        };
        self.environment.run_disk_job(store).await
    }

    /// Hands any stop to the node of `context`, which has its role and has not started its tasks.
    pub async fn transfer_stop(&self, context: &Context) -> Result<(), MemberError> {
        let mut phase = self.phase.lock().await;
        let stored = context.disk.run(|disk| disk.read(&get_early_stop_file())).await?;
        if let Some(sequence) = (*phase == Phase::StopRequested).then_some(u64::MAX).or(stored) {
            if context.role.check_active().is_ok() {
                context.funding_switch.add_local_stop(context, sequence).await?;
            }
            context.disk.run(|disk| disk.remove(&get_early_stop_file())).await?;
        }
        *phase = Phase::Closed;
        Ok(())
    }

    /// Takes requests again, after the node has stopped.
    pub async fn reopen_requests(&self) {
        let mut phase = self.phase.lock().await;
        if *phase == Phase::Closed {
            *phase = Phase::Waiting;
        }
    }
}
