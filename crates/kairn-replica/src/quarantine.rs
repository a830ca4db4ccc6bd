//! Files that a rebuild replaces. They may be the network's last copy, so they are moved aside, and
//! removed only once the other replicas have supplied everything again.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use kairn_platform::Environment;
use kairn_protocol::BatchId;
use kairn_storage::Chunk;

use crate::{ReplicaConfig, ReplicaError, node::Node};

const NAME_PREFIX: &str = "quarantine-";
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// One process's directory of replaced files. That of an earlier process is never removed.
pub(crate) struct Quarantine {
    environment: Environment,
    data_directory: PathBuf,
    /// Chosen at the first move.
    directory: Option<PathBuf>,
}

impl Quarantine {
    pub fn new(environment: &Environment, config: &ReplicaConfig) -> Self {
        let (environment, data_directory) = (environment.clone(), config.data_directory.clone());
        Self { environment, data_directory, directory: None }
    }

    /// Moves the files of `subdirectory`, which is relative to the data directory, except the entry
    /// named `excluded_name`. It is no error if `subdirectory` does not exist.
    pub fn move_files(
        &mut self,
        subdirectory: &str,
        excluded_name: Option<&str>,
    ) -> io::Result<()> {
        let (file_system, source) =
            (self.environment.file_system.clone(), self.data_directory.join(subdirectory));
        let mut names = match file_system.list_directory(&source) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result?,
        };
        names.retain(|name| Some(name.as_str()) != excluded_name);
        if names.is_empty() {
            return Ok(());
        }
        let target = self.choose_directory().join(subdirectory);
        tracing::warn!(source = %source.display(), target = %target.display(), "quarantining files");
        file_system.create_directory(&target)?;
        for name in names {
            file_system.rename_file(&source.join(&name), &target.join(&name))?;
        }
        file_system.sync_directory(&target)?;
        file_system.sync_directory(&source)
    }

    /// Returns the quarantined history directories, including those of earlier processes.
    pub fn list_history_directories(&self) -> io::Result<Vec<PathBuf>> {
        let mut names = self.environment.file_system.list_directory(&self.data_directory)?;
        names.retain(|name| name.starts_with(NAME_PREFIX));
        Ok(names.iter().map(|name| self.data_directory.join(name).join("history")).collect())
    }

    fn choose_directory(&mut self) -> &Path {
        self.directory.get_or_insert_with(|| {
            self.data_directory
                .join(format!("{NAME_PREFIX}{:016x}", self.environment.generate_u64()))
        })
    }

    /// Removes the files once `node` serves and has the whole history. After a lost majority
    /// that history may be shorter than the quarantined one, so the files stay, as they do if a restore has
    /// abandoned one of their batches.
    pub async fn remove_once_rebuilt(self, node: Arc<Node>) -> Result<(), ReplicaError> {
        let Some(directory) =
            self.directory.filter(|_| !node.consensus.was_lost_majority_allowed())
        else {
            return Ok(());
        };
        while !*node.health.is_serving.borrow()
            || node.history.get_inventory().count_missing_batches() > 0
        {
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
        let remove = move |node: &Node| match find_abandoned_batch(node, &directory.join("history"))
        {
            Some(batch_id) => {
                let directory = directory.display();
                tracing::warn!(%batch_id, %directory, "keeping a quarantine with abandoned batches");
                Ok(())
            }
            None => node.environment.file_system.remove_directory(&directory),
        };
        Ok(node.run_blocking(remove).await?)
    }
}

/// Returns the newest batch whose readable chunk in `directory` is not part of the history of `node`.
fn find_abandoned_batch(node: &Node, directory: &Path) -> Option<BatchId> {
    let batch_ids = Chunk::list(&node.environment, directory).unwrap_or_default();
    batch_ids.into_iter().rev().find(|batch_id| {
        Chunk::open(&node.environment, directory, *batch_id).is_ok_and(|chunk| {
            !node.history.open_chunk(*batch_id).is_ok_and(|current| current.is_same_batch(&chunk))
        })
    })
}
