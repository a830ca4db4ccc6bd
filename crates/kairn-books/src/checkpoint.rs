//! The verified part of the books, in the form in which it is stored.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{
    BatchId, Digest, Genesis, HistoryEpochId, LogIndex, MemberId, Parameters, RequestVersion,
    Rules, TradeDate, TradeNumber,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{
    Backlog, account::Account, calls::CancelledJoin, explanation::Cover, late_trades::LateTrades,
    legacy::EarlyRequests, net::NetTotals, trade_table::TradeTable,
};
use crate::{signers::SignerHistory, trade::MatchState};

/// The verified part of the books.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    pub member: MemberId,
    /// The log index of the freeze of `settled_batch`.
    pub cursor: LogIndex,
    /// The last verified batch, or 0 before the member's first statement.
    pub settled_batch: BatchId,
    pub settled_digest: Digest,
    pub signers: SignerHistory,
    /// The business date of `settled_batch`.
    pub date: TradeDate,
    #[serde(serialize_with = "serialize_backlog", deserialize_with = "deserialize_backlog")]
    pub backlog: Backlog,
    #[serde(serialize_with = "serialize_account", deserialize_with = "deserialize_account")]
    pub(crate) account: Account,
    pub extension: CheckpointExtension,
}

/// The network's parameters that the books use.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Settings {
    pub retention_days: u16,
    pub is_readmission_enabled: bool,
}

impl From<&Parameters> for Settings {
    fn from(&Parameters { retention_days, is_readmission_enabled, .. }: &Parameters) -> Self {
        Self { retention_days, is_readmission_enabled }
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self::from(&Parameters::default())
    }
}

/// The fields that are empty before the member's first statement.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CheckpointExtension {
    /// An outbox that ends before this index is an older copy than the checkpoint.
    pub outbox_end_index: u64,
    /// The sum of the net cash debits, by business date.
    pub(crate) cash_paid: BTreeMap<TradeDate, u64>,
    /// The epoch in which the stream through `cursor` was read. Rules before 4 certify none.
    pub(crate) history_epoch: Option<HistoryEpochId>,
    /// It includes the requests of the tail.
    pub(crate) early_requests: EarlyRequests,
    /// The state of a trade before each change that an event of the tail made, in log order.
    pub(crate) match_undo_log: Vec<(LogIndex, TradeNumber, MatchState)>,
    /// The date and first batch of the first opening with `backlog`, if no statement has changed it since.
    pub(crate) backlog_source: Option<(TradeDate, BatchId)>,
    pub(crate) late_trades: LateTrades,
    /// In ascending order of batch and number.
    pub(crate) cancelled_joins: Vec<CancelledJoin>,
    pub(crate) settings: Settings,
    /// What the close of `settled_batch` left, if a trade is unsettled after it.
    pub(crate) cover: Option<Arc<Cover>>,
    /// The call digest and the waiting net of each batch that froze before the statement of `settled_batch`.
    pub(crate) later_waiting_nets: Vec<(Digest, Option<Arc<NetTotals>>)>,
    /// The first and the last settled batch with a waiting net.
    pub(crate) waiting_batches: Option<(BatchId, BatchId)>,
}

impl Checkpoint {
    pub(crate) fn new(genesis: &Genesis, member: MemberId) -> Self {
        Self {
            member,
            cursor: 0,
            settled_batch: BatchId(0),
            settled_digest: Digest::ZERO,
            signers: SignerHistory::new(genesis),
            date: TradeDate(0),
            backlog: Backlog::default(),
            account: Account::new(Rules::new(genesis.rules_version)),
            extension: CheckpointExtension {
                settings: Settings::from(&genesis.parameters),
                ..CheckpointExtension::default()
            },
        }
    }

    pub fn history_epoch(&self) -> Option<HistoryEpochId> {
        self.extension.history_epoch
    }

    /// Removes the effects of the events after `cursor`.
    pub(crate) fn undo_tail(&mut self) {
        self.extension.early_requests.remove_after(self.cursor);
        for (_, number, state) in self.extension.match_undo_log.drain(..).rev() {
            if let Some(table) = self.backlog.get_table_mut(number.batch_id())
                && let Some(index) = table.find_pending(number)
            {
                table.set_match_state(index, state);
            }
        }
    }
}

/// Unlike a date's opening, the checkpoint has the versions of the member's submissions.
fn serialize_backlog<S: Serializer>(backlog: &Backlog, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(backlog.0.iter().map(|(id, table)| (id, table, &table.versions)))
}

fn deserialize_backlog<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Backlog, D::Error> {
    let tables: Vec<(BatchId, TradeTable, Vec<RequestVersion>)> = Vec::deserialize(deserializer)?;
    let tables = tables.into_iter().map(|(batch_id, mut table, versions)| {
        table.versions = Arc::new(versions);
        (batch_id, Arc::new(table))
    });
    Ok(Backlog(Arc::new(tables.collect())))
}

fn serialize_account<S: Serializer>(account: &Account, serializer: S) -> Result<S::Ok, S::Error> {
    (account, &account.current).serialize(serializer)
}

fn deserialize_account<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Account, D::Error> {
    Deserialize::deserialize(deserializer).map(|(mut account, current): (Account, _)| {
        account.current = current;
        account
    })
}
