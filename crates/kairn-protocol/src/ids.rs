//! Permanent indexes that name members, assets, batches, trades and replicas.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl $name {
            /// Returns the id as an array index.
            #[inline]
            pub const fn to_index(self) -> usize {
                self.0 as usize
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id! {
    /// A member, numbered from 0 in order of admission.
    MemberId(u16)
}
define_id! {
    /// Cash (0) or an instrument, numbered from 1 in order of listing.
    AssetId(u32)
}
define_id! {
    /// An issuer, numbered from 0 in order of admission. Issuer 0 is the central bank.
    IssuerId(u16)
}
define_id! {
    /// An auditor, numbered from 0 in order of admission.
    AuditorId(u16)
}
define_id! {
    /// A key of the operator's quorum, numbered from 0 in order of registration.
    OfficerId(u32)
}
define_id! {
    /// A replica, numbered from 1. An id is never used again after its replica is removed.
    ReplicaId(u64)
}
define_id! {
    /// A gateway. The operator chooses the number.
    GatewayId(u16)
}
define_id! {
    /// A batch, numbered from 1. Batch 0 stands for "none yet".
    BatchId(u64)
}
define_id! {
    /// An accepted trade: the batch that acknowledged it, and its index among that batch's new
    /// trades. Numbers order trades by age.
    TradeNumber(u64)
}
define_id! {
    /// An event stream: one per member, and one for the network.
    StreamId(u32)
}
define_id! {
    /// A history epoch: 0 from the genesis, and higher after each restore. Two restores of one
    /// backup have different ids.
    HistoryEpochId(u64)
}
define_id! {
    /// One of a member's nodes. The member chooses the number.
    NodeId(u64)
}
define_id! {
    /// The period in which one process acts for a member. It is the high bits of each sequence.
    NodeEpoch(u32)
}

define_id! {
    /// The order of a member's requests: a node epoch, as in a sequence, and then a counter. The
    /// ledger keeps the setting with the highest version, whichever arrives last.
    RequestVersion(u64)
}

/// One of a member's two ordered streams of commands; see [`crate::Capability::OrderedStreams`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum CommandStream {
    /// Every command but trade groups. It starts with the epoch's `ClaimEpoch`.
    Control,
    Trades,
}

impl CommandStream {
    const BIT_INDEX: u32 = NodeEpoch::COUNTER_BITS - 1;

    #[inline]
    pub const fn from_sequence(sequence: u64) -> Self {
        if sequence >> Self::BIT_INDEX & 1 == 0 { Self::Control } else { Self::Trades }
    }

    pub const fn compute_first_sequence(self, epoch: NodeEpoch) -> u64 {
        epoch.claim_sequence() | (self as u64) << Self::BIT_INDEX
    }
}

impl RequestVersion {
    /// `counter` is below 2^36.
    pub const fn new(epoch: NodeEpoch, counter: u64) -> Self {
        Self(epoch.claim_sequence() | counter)
    }

    pub const fn epoch(self) -> NodeEpoch {
        NodeEpoch::from_sequence(self.0)
    }
}

/// The index of an entry in the replicated log. It is also the cursor of every event stream.
pub type LogIndex = u64;

impl NodeEpoch {
    const COUNTER_BITS: u32 = 36;

    #[inline]
    pub const fn from_sequence(sequence: u64) -> Self {
        Self((sequence >> Self::COUNTER_BITS) as u32)
    }

    /// Returns the epoch's first sequence, which is that of its [`crate::Command::ClaimEpoch`].
    pub const fn claim_sequence(self) -> u64 {
        (self.0 as u64) << Self::COUNTER_BITS
    }

    pub const fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl AssetId {
    pub const CASH: Self = Self(0);
}

impl IssuerId {
    pub const CENTRAL_BANK: Self = Self(0);
}

impl BatchId {
    pub const FIRST: Self = Self(1);

    pub const fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl TradeNumber {
    const INDEX_BITS: u32 = 28;

    /// `index` is below [`crate::limits::MAX_BATCH_TRADES`].
    #[inline]
    pub const fn new(batch_id: BatchId, index: u32) -> Self {
        Self((batch_id.0 << Self::INDEX_BITS) | index as u64)
    }

    /// Returns the batch that acknowledged the trade.
    #[inline]
    pub const fn batch_id(self) -> BatchId {
        BatchId(self.0 >> Self::INDEX_BITS)
    }

    /// Returns the trade's index among the new trades of its batch.
    #[inline]
    pub const fn index_in_batch(self) -> u32 {
        self.0 as u32 % crate::limits::MAX_BATCH_TRADES
    }
}

impl StreamId {
    /// The control entries, and the commands of the operator and the issuers.
    pub const NETWORK: Self = Self(0);
}

impl From<MemberId> for StreamId {
    #[inline]
    fn from(member: MemberId) -> Self {
        Self(u32::from(member.0) + 1)
    }
}

/// The holder of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Principal {
    Member(MemberId),
    /// A member's offline recovery key.
    Recovery(MemberId),
    Issuer(IssuerId),
    Operator,
    Auditor(AuditorId),
    Replica(ReplicaId),
    Gateway(GatewayId),
    /// One key of the operator's [`crate::Quorum`].
    Officer(OfficerId),
    /// An issuer's offline recovery key.
    IssuerRecovery(IssuerId),
}

impl Principal {
    /// Returns the stream that records this principal's commands.
    pub fn stream_id(self) -> StreamId {
        match self {
            Self::Member(member) | Self::Recovery(member) => member.into(),
            _ => StreamId::NETWORK,
        }
    }
}

impl fmt::Display for Principal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Member(member) => write!(formatter, "member {member}"),
            Self::Recovery(member) => write!(formatter, "recovery key of member {member}"),
            Self::Issuer(issuer) => write!(formatter, "issuer {issuer}"),
            Self::Operator => formatter.write_str("operator"),
            Self::Auditor(auditor) => write!(formatter, "auditor {auditor}"),
            Self::Replica(replica) => write!(formatter, "replica {replica}"),
            Self::Gateway(gateway) => write!(formatter, "gateway {gateway}"),
            Self::Officer(officer) => write!(formatter, "officer {officer}"),
            Self::IssuerRecovery(issuer) => write!(formatter, "recovery key of issuer {issuer}"),
        }
    }
}
