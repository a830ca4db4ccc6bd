//! What an issuer does with its assets: their status, their holders of record, and distributions.

use serde::{Deserialize, Serialize};

use crate::{AssetId, BatchId, MemberId, TradeDate, TradeId, TradeNumber};

/// From rules 6, a new trade whose id starts with this must be a distribution: a payment by the paying agent of
/// the instrument whose ISIN follows.
pub const DISTRIBUTION_ID_PREFIX: &str = "KDIST/";

const ISIN_LENGTH: usize = 12;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InstrumentStatus {
    #[default]
    Active,
    /// No trade in the instrument joins a batch.
    Blocked,
    /// Like `Blocked`, but permanent. Pending trades are cancelled, and new trades and deposits are rejected.
    Retired,
}

impl std::fmt::Display for InstrumentStatus {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Active => "active",
            Self::Blocked => "blocked",
            Self::Retired => "retired",
        })
    }
}

/// See [`crate::Command::ServiceAssets`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AssetAction {
    /// Makes the replicas store the holders after the collecting batch. It is the only action for cash.
    RecordHolders,
    SetPayingAgent(Option<MemberId>),
    /// `Blocked` also does what `RecordHolders` does.
    SetStatus(InstrumentStatus),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstrumentView {
    pub status: InstrumentStatus,
    pub paying_agent: Option<MemberId>,
}

/// The batch after which holders are read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordPoint {
    /// The last settled batch, from the ledger's current state.
    Latest,
    /// A day's last batch, or one for which the issuer requested a record.
    Id(BatchId),
    /// The last batch of this business date.
    LastOfDate(TradeDate),
}

/// The holders of one asset after a settled batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderRecord {
    pub asset: AssetId,
    pub batch_id: BatchId,
    pub business_date: TradeDate,
    /// The sum of `balances`.
    pub supply: u64,
    /// The non-zero balances of that batch's statements, in ascending order of member.
    pub balances: Vec<(MemberId, u64)>,
    /// The matched trades of that batch and earlier ones that are neither settled nor cancelled, in ascending order
    /// of number. For cash, they are the payments.
    pub pending_trades: Vec<PendingTransfer>,
}

impl HolderRecord {
    pub fn new_empty(asset: AssetId, batch_id: BatchId, business_date: TradeDate) -> Self {
        let (balances, pending_trades) = Default::default();
        Self { asset, batch_id, business_date, supply: 0, balances, pending_trades }
    }
}

/// What a pending trade will move of one asset. It omits the price.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingTransfer {
    pub number: TradeNumber,
    pub sender: MemberId,
    pub receiver: MemberId,
    pub quantity: u64,
    pub settlement_date: Option<TradeDate>,
}

impl TradeId {
    /// Returns `None` unless the id starts with [`DISTRIBUTION_ID_PREFIX`]. The result may be any text.
    #[inline]
    pub fn find_distribution_isin(&self) -> Option<&str> {
        self.as_bytes().starts_with(DISTRIBUTION_ID_PREFIX.as_bytes()).then(|| {
            let suffix = &self.as_str()[DISTRIBUTION_ID_PREFIX.len()..];
            suffix.get(..ISIN_LENGTH).unwrap_or_default()
        })
    }
}
