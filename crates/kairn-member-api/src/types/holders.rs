//! The holders of record of one asset.

use kairn_client::Directory;
use kairn_member::statement::views::U64;
use kairn_protocol::{HolderRecord, PendingTransfer};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Holders {
    pub asset: String,
    pub batch_id: u64,
    pub business_date: String,
    /// The sum of the balances.
    pub supply: U64,
    /// The non-zero balances after the batch, in order of admission.
    pub holders: Vec<HolderLine>,
    /// The matched trades that the batch left unsettled, oldest first. For cash, they are the payments.
    pub pending_trades: Vec<PendingTransferLine>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HolderLine {
    pub member: String,
    pub balance: U64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PendingTransferLine {
    pub trade_number: U64,
    /// The party that gives the asset.
    pub sender: String,
    pub receiver: String,
    pub quantity: U64,
    pub settlement_date: Option<String>,
    /// Whether the trade has no settlement date after `business_date`.
    pub is_due: bool,
}

impl Holders {
    /// Returns `None` if `directory` lacks a name.
    pub fn from_record(directory: &Directory, record: &HolderRecord) -> Option<Self> {
        let get_bic = |member| directory.get_bic(member).map(str::to_owned);
        let holders = (record.balances.iter()).map(|&(member, balance)| {
            Some(HolderLine { member: get_bic(member)?, balance: U64(balance) })
        });
        let describe_transfer = |transfer: &PendingTransfer| {
            Some(PendingTransferLine {
                trade_number: U64(transfer.number.0),
                sender: get_bic(transfer.sender)?,
                receiver: get_bic(transfer.receiver)?,
                quantity: U64(transfer.quantity),
                settlement_date: transfer.settlement_date.map(|date| date.to_string()),
                is_due: transfer.settlement_date <= Some(record.business_date),
            })
        };
        Some(Self {
            asset: directory.get_asset_name(record.asset)?.to_owned(),
            batch_id: record.batch_id.0,
            business_date: record.business_date.to_string(),
            supply: U64(record.supply),
            holders: holders.collect::<Option<_>>()?,
            pending_trades: record
                .pending_trades
                .iter()
                .map(describe_transfer)
                .collect::<Option<_>>()?,
        })
    }
}
