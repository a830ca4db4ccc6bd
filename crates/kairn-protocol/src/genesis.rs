//! A network's initial state and its parameters.

use serde::{Deserialize, Serialize};

use crate::{Digest, NetworkId, PublicKey, ReplicaId, ReplicaKey, Rules};

/// What every node knows before the first log entry. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The ISO 4217 code of the cash asset.
    pub currency: String,
    /// The initial value of the ledger's clock, as a Unix time.
    pub time_ms: u64,
    pub operator_key: PublicKey,
    pub central_bank_key: PublicKey,
    /// The first replicas, in ascending order of id.
    pub replicas: Vec<ReplicaKey>,
    pub parameters: Parameters,
    /// The rules of the first batch. Version 1 is not encoded, because its networks were created
    /// without this field and keep their ids.
    #[serde(default = "get_first_rules", skip_serializing_if = "is_first_rules")]
    pub rules_version: u32,
}

fn get_first_rules() -> u32 {
    Rules::FIRST.version()
}

fn is_first_rules(version: &u32) -> bool {
    Rules::new(*version) == Rules::FIRST
}

impl Genesis {
    pub fn rules(&self) -> Rules {
        Rules::new(self.rules_version)
    }

    pub fn compute_network_id(&self) -> NetworkId {
        NetworkId(Digest::hash_value("kairn genesis", self).0)
    }
}

/// A replica's identity, and the `host:port` at which it listens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaInfo {
    pub id: ReplicaId,
    pub key: PublicKey,
    pub address: String,
}

/// The logged rules of a network. The operator replaces them with `SetParameters`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    pub batch_interval_ms: u64,
    pub funding_timeout_ms: u64,
    pub is_readmission_enabled: bool,
    /// Past this many new trades in the collecting batch, submissions get a retryable refusal.
    pub max_batch_trades: u32,
    /// The most rolled trades that rejoin one batch before rules 4.
    pub max_retry_trades: u32,
    /// The most unsettled trades that one submitter may have; under rules 4, the most rolled trades. From
    /// rules 4, a quarter of it is the most unsettled trades that it may have with one counterparty.
    pub max_pending_trades: u64,
    /// The number of days before the ledger's date for which trades are accepted; at least 5.
    pub retention_days: u16,
    /// The most by which one `Freeze` advances the ledger's clock.
    pub max_clock_step_ms: u64,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            batch_interval_ms: 10_000,
            funding_timeout_ms: 2_000,
            is_readmission_enabled: true,
            max_batch_trades: 32_000_000,
            max_retry_trades: 1_000_000,
            max_pending_trades: 20_000_000,
            retention_days: 5,
            max_clock_step_ms: 3_600_000,
        }
    }
}
