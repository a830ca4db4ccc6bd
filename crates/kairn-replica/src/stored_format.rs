//! The file `owner`: which replica a data directory belongs to, and which releases may use it.

use std::path::PathBuf;

use kairn_platform::Environment;
use kairn_protocol::{Capability, Genesis, NetworkId, Rules};
use kairn_storage::{Format, StorageError, read_value, write_value};

use crate::{ReplicaConfig, ReplicaError, node::Node};

/// Release 0.6.0 replaces this version with the next when rules 5 are activated.
const EARLY_OWNER_FORMAT: Format = Format { magic: *b"KAIRNOWN", version: 1 };
const FORMAT_2_OWNER: Format = Format { version: 2, ..EARLY_OWNER_FORMAT };
/// Release 0.6.0 stops at this version, before it changes any file. All versions have the same contents.
const FORMAT_3_OWNER: Format = Format { version: 3, ..EARLY_OWNER_FORMAT };

/// Fails, without a change to the data directory, if it was last used before rules 5. Call it before
/// anything writes to the directory. A restored one has no owner yet, and may have any rules.
pub(crate) fn check_directory_age(
    environment: &Environment,
    config: &ReplicaConfig,
    genesis: &Genesis,
) -> Result<(), ReplicaError> {
    let early_owner = read_owner(environment, config, EARLY_OWNER_FORMAT);
    if matches!(early_owner, Ok(Some((network_id, _))) if network_id == genesis.compute_network_id())
        && !Rules::new(genesis.rules_version).has(Capability::MandatorySignatures)
    {
        return Err(ReplicaError::Config(format!(
            "{} was last used before rules 5, and is unchanged. Run release 0.6.0 on it until rules \
             5 are active, and then start this release; see docs/earlier-releases.md",
            config.data_directory.display()
        )));
    }
    Ok(())
}

/// Records which replica of which network owns the data directory, and refuses another's.
pub(crate) fn check_directory_owner(
    environment: &Environment,
    config: &ReplicaConfig,
    network_id: NetworkId,
) -> Result<(), ReplicaError> {
    let owner = match read_owner(environment, config, EARLY_OWNER_FORMAT) {
        Err(StorageError::UnsupportedVersion { version, .. }) => read_owner(
            environment,
            config,
            if version == 2 { FORMAT_2_OWNER } else { FORMAT_3_OWNER },
        ),
        result => result,
    };
    match owner {
        Ok(Some(owner)) if owner == (network_id, config.id) => Ok(()),
        Ok(Some((network_id, id))) => Err(ReplicaError::Config(format!(
            "{} belongs to replica {id} of network {network_id}",
            config.data_directory.display()
        ))),
        Err(error) if !error.is_corrupt() => Err(error.into()),
        _ => {
            let (path, owner) = (get_owner_path(config), (network_id, config.id));
            Ok(write_value(environment, &path, FORMAT_2_OWNER, &owner)?)
        }
    }
}

/// Starts stored format 3, after which the directory cannot go back to release 0.6.0. Call it once the
/// active rules have [`Capability::StoredFormat3`], before `Settlement` gets an entry of them. It blocks.
pub(crate) fn start_format_3(node: &Node) -> Result<(), ReplicaError> {
    let Node { environment, config, .. } = node;
    if !matches!(read_owner(environment, config, FORMAT_3_OWNER), Ok(Some(_))) {
        let owner = (node.network_id, config.id);
        write_value(environment, &get_owner_path(config), FORMAT_3_OWNER, &owner)?;
        tracing::info!("the data directory now has stored format 3");
    }
    node.consensus.enable_log_format_3();
    Ok(())
}

fn get_owner_path(config: &ReplicaConfig) -> PathBuf {
    config.data_directory.join("owner")
}

fn read_owner(
    environment: &Environment,
    config: &ReplicaConfig,
    format: Format,
) -> Result<Option<(NetworkId, u64)>, StorageError> {
    read_value(environment, &get_owner_path(config), format)
}
