//! Who and what the network knows: principals and their keys, assets, parameters and rules.

mod gateways;
mod quorum;
mod registration;
mod replicas;
mod servicing;
mod standing;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};

use kairn_protocol::{
    AssetId, BatchContext, BatchId, Digest, DirectoryView, GatewayId, GatewayInfo, Genesis,
    HistoryEpochId, InstrumentStatus, IssuerId, MemberId, NetworkId, OfficerId, Parameters,
    Principal, PublicKey, Rejection, ReplicaId, Rules, Standings, compute_directory_digest,
    find_by_bic, limits::MAX_REPLICAS,
};
use serde::{Deserialize, Serialize};

use crate::{member_table::iter_member_ids, validate_parameters};

/// A [`Genesis`] with which no network can run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid genesis: {0}")]
pub struct InvalidGenesis(String);

/// `Admission` shares its directory through an `Arc`, and copies it on write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Directory {
    network_id: NetworkId,
    currency: String,
    parameters: Parameters,
    /// `keys` and `principals` are inverses, so no key has two roles.
    keys: BTreeMap<Principal, PublicKey>,
    principals: BTreeMap<PublicKey, Principal>,
    members: Vec<Member>,
    member_ids: Arc<BTreeMap<String, MemberId>>,
    issuer_count: u16,
    auditor_count: u16,
    /// Shared, so that a key rotation does not copy 250,000 names.
    instruments: Arc<Instruments>,
    replicas: BTreeMap<ReplicaId, Replica>,
    removed_replicas: BTreeSet<ReplicaId>,
    /// Each version of the rules, by the first batch to which it applies.
    rules_versions: BTreeMap<BatchId, u32>,
    /// A snapshot holds them in a section of their own.
    #[serde(skip)]
    pub(crate) gateways: BTreeMap<GatewayId, GatewayInfo>,
    /// These four also have sections.
    #[serde(skip)]
    pub(crate) quorum: QuorumState,
    #[serde(skip)]
    pub(crate) standings: Standings,
    #[serde(skip)]
    pub(crate) permitted_recovery_keys: BTreeMap<IssuerId, PublicKey>,
    #[serde(skip)]
    pub(crate) servicing: Arc<Servicing>,
    /// A cache of the digest of all names.
    #[serde(skip)]
    names_digest: OnceLock<Digest>,
    /// A cache of the members' items of `keys`, by member.
    #[serde(skip)]
    member_keys: OnceLock<Vec<Option<PublicKey>>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Member {
    bic: Arc<str>,
    is_suspended: bool,
}

type Isin = [u8; 12];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Instruments {
    /// The instrument at index 0 is asset 1.
    listings: Vec<(Isin, IssuerId)>,
    asset_ids: BTreeMap<Isin, AssetId>,
}

fn format_isin(isin: &Isin) -> &str {
    std::str::from_utf8(isin).expect("a listed ISIN is ASCII")
}

impl Directory {
    pub(crate) fn new(genesis: &Genesis) -> Result<Self, InvalidGenesis> {
        validate_parameters(&genesis.parameters, genesis.rules()).map_err(InvalidGenesis)?;
        let replicas = &genesis.replicas;
        if !(1..=MAX_REPLICAS).contains(&replicas.len())
            || replicas[0].id == ReplicaId(0)
            || !replicas.is_sorted_by(|left, right| left.id < right.id)
        {
            let cause = format!("expected 1 to {MAX_REPLICAS} replicas with ascending ids above 0");
            return Err(InvalidGenesis(cause));
        }
        let mut directory = Self {
            network_id: genesis.compute_network_id(),
            currency: genesis.currency.clone(),
            parameters: genesis.parameters.clone(),
            keys: BTreeMap::new(),
            principals: BTreeMap::new(),
            members: Vec::new(),
            member_ids: Arc::default(),
            issuer_count: 1,
            auditor_count: 0,
            instruments: Arc::default(),
            replicas: replicas
                .iter()
                .map(|replica| (replica.id, Replica::from_genesis(genesis.rules_version)))
                .collect(),
            removed_replicas: BTreeSet::new(),
            rules_versions: BTreeMap::new(),
            gateways: BTreeMap::new(),
            quorum: QuorumState::default(),
            standings: Standings::default(),
            permitted_recovery_keys: BTreeMap::new(),
            servicing: Arc::default(),
            names_digest: OnceLock::new(),
            member_keys: OnceLock::new(),
        };
        match genesis.rules_version {
            0 => return Err(InvalidGenesis("rules_version must be at least 1".to_owned())),
            // The snapshots of such a network, and so their digests, have no entry.
            _ if genesis.rules() == Rules::FIRST => {}
            version => _ = directory.rules_versions.insert(BatchId(0), version),
        }
        let keys = [
            (Principal::Operator, genesis.operator_key),
            (Principal::Issuer(IssuerId::CENTRAL_BANK), genesis.central_bank_key),
        ];
        let replica_keys =
            replicas.iter().map(|replica| (Principal::Replica(replica.id), replica.key));
        for (principal, key) in keys.into_iter().chain(replica_keys) {
            directory.set_key(principal, key).map_err(|error| InvalidGenesis(error.to_string()))?;
        }
        Ok(directory)
    }

    pub fn network_id(&self) -> NetworkId {
        self.network_id
    }

    pub fn currency(&self) -> &str {
        &self.currency
    }

    #[inline]
    pub fn parameters(&self) -> &Parameters {
        &self.parameters
    }

    /// Returns the current holder of `key`. A rotated or revoked key has none.
    pub fn find_principal(&self, key: &PublicKey) -> Option<Principal> {
        self.principals.get(key).copied()
    }

    pub fn get_key(&self, principal: Principal) -> Option<PublicKey> {
        let find_key = |principal| self.keys.get(&principal).copied();
        let Principal::Member(member) = principal else { return find_key(principal) };
        let list_keys = || {
            let members = iter_member_ids().take(self.members.len());
            members.map(|member| find_key(Principal::Member(member))).collect()
        };
        *self.member_keys.get_or_init(list_keys).get(member.to_index())?
    }

    #[inline]
    pub fn member_count(&self) -> usize {
        self.members.len()
    }

    /// Returns the number of instruments, plus one for cash.
    #[inline]
    pub fn asset_count(&self) -> usize {
        self.instruments.listings.len() + 1
    }

    #[inline]
    pub fn is_suspended(&self, member: MemberId) -> bool {
        self.members.get(member.to_index()).is_some_and(|member| member.is_suspended)
    }

    pub fn get_bic(&self, member: MemberId) -> Option<&str> {
        self.members.get(member.to_index()).map(|member| &*member.bic)
    }

    pub fn find_member(&self, bic: &str) -> Option<MemberId> {
        find_by_bic(bic, |bic| self.member_ids.get(bic).copied())
    }

    /// Returns the currency code or the ISIN.
    pub fn get_asset_name(&self, asset: AssetId) -> Option<&str> {
        match asset.to_index().checked_sub(1) {
            None => Some(&self.currency),
            Some(index) => self.instruments.listings.get(index).map(|(isin, _)| format_isin(isin)),
        }
    }

    /// Finds an asset by its currency code or ISIN.
    pub fn find_asset(&self, name: &str) -> Option<AssetId> {
        if name == self.currency {
            return Some(AssetId::CASH);
        }
        self.instruments.asset_ids.get(name.as_bytes()).copied()
    }

    pub fn get_issuer(&self, asset: AssetId) -> Option<IssuerId> {
        match asset.to_index().checked_sub(1) {
            None => Some(IssuerId::CENTRAL_BANK),
            Some(index) => self.instruments.listings.get(index).map(|(_, issuer)| *issuer),
        }
    }

    /// Returns the members and instruments from these indexes on.
    pub fn to_view(&self, first_member: u32, first_instrument: u32) -> DirectoryView {
        let members = self.members.iter().skip(first_member as usize);
        let listings = self.instruments.listings.iter().skip(first_instrument as usize);
        let member_ids = (0..self.members.len() as u16).map(MemberId);
        DirectoryView {
            bics: members.map(|member| member.bic.to_string()).collect(),
            instruments: listings
                .map(|(isin, issuer)| (format_isin(isin).into(), *issuer))
                .collect(),
            suspended_members: member_ids.filter(|member| self.is_suspended(*member)).collect(),
            replicas: self.list_replicas(),
            parameters: self.parameters.clone(),
        }
    }

    pub(crate) fn build_context(&self, epoch: HistoryEpochId) -> BatchContext {
        let listings = &self.instruments.listings;
        let directory_digest = *self.names_digest.get_or_init(|| {
            let bics = self.members.iter().map(|member| &*member.bic);
            compute_directory_digest(
                &self.currency,
                bics,
                listings.iter().map(|(isin, _)| format_isin(isin)),
            )
        });
        BatchContext {
            epoch,
            member_count: self.members.len() as u32,
            instrument_count: listings.len() as u32,
            directory_digest,
        }
    }

    pub(crate) fn check_member(&self, member: MemberId) -> Result<(), Rejection> {
        self.get_bic(member).map(drop).ok_or(Rejection::UnknownMember(member))
    }

    pub(crate) fn check_asset(&self, asset: AssetId) -> Result<(), Rejection> {
        self.get_issuer(asset).map(drop).ok_or(Rejection::UnknownAsset(asset))
    }
}

/// The officers' keys are with all others, in [`Directory::keys`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct QuorumState {
    threshold: u8,
    next_officer: OfficerId,
    last_version: u64,
    last_digest: Digest,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Replica {
    address: String,
    /// 0 until an added replica reports, which proves that it runs and holds its key.
    reported_rules: u32,
}

impl Replica {
    pub fn from_genesis(rules_version: u32) -> Self {
        Self { address: String::new(), reported_rules: rules_version }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Servicing {
    /// By asset, up to the highest one whose status was ever set. Each new trade reads it.
    statuses: Vec<InstrumentStatus>,
    paying_agents: BTreeMap<AssetId, MemberId>,
}
