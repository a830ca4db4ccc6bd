//! The ledger's replicas at the end of a restored log, which a starting replica has not applied yet.

use std::path::PathBuf;

use kairn_coordinator::promotion::RestoredReplicas;
use kairn_platform::Environment;
use kairn_storage::{Format, StorageError, read_value, write_value};

use crate::ReplicaConfig;

const FORMAT: Format = Format { magic: *b"KAIRNRRP", version: 1 };

fn get_path(config: &ReplicaConfig) -> PathBuf {
    config.data_directory.join("restored-replicas")
}

pub(super) fn write_restored_replicas(
    environment: &Environment,
    config: &ReplicaConfig,
    replicas: &RestoredReplicas,
) -> Result<(), StorageError> {
    write_value(environment, &get_path(config), FORMAT, replicas)
}

/// Only the first start after a restore can need the file, so a damaged one does not stop the replica.
pub(crate) fn read_restored_replicas(
    environment: &Environment,
    config: &ReplicaConfig,
) -> Option<RestoredReplicas> {
    read_value(environment, &get_path(config), FORMAT).unwrap_or_else(|error| {
        tracing::warn!(%error, "ignoring the replicas that the restore has recorded");
        None
    })
}
