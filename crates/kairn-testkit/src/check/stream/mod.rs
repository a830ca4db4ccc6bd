//! Reads what one member's event stream states: its trades, commands, batches and balances.
//!
//! It applies no rule. The auditor decides whether the streams are right (`audit`), and the other
//! checks compare what clients were told with what this module has read.

mod account;
mod commands;
mod statements;

use std::collections::{BTreeMap, VecDeque};

use account::Account;
pub use account::sum_amounts;
use bytes::Bytes;
pub use commands::HistoryCommand;
use kairn_protocol::*;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    BatchSummary, OutcomeFold, Verdict, check, get_batch, hash_optional_terms, hash_trade,
    hash_trade_id, trade_index::AcceptedTrade,
};

/// A command's log index, and its index in that entry.
pub type LogPosition = (LogIndex, u32);

/// The checksums of a member's funding call and certified statement of one batch.
pub struct BatchChecksums {
    pub call: u128,
    pub statement: u128,
}

#[derive(Default)]
pub struct MemberHistory {
    /// The trades that the member submitted and the network accepted.
    pub accepted: Vec<AcceptedTrade>,
    /// The commands other than trade groups.
    pub commands: Vec<HistoryCommand>,
    /// Each withdrawal of a recovery, with the log index of its `PermissionsReset`, and whether it
    /// was rejected as blocked.
    pub recovery_withdrawals: Vec<(LogIndex, LogPosition, bool)>,
    pub command_checksums: FxHashSet<u128>,
    /// The trade numbers that the member's splits took, whether or not they applied.
    pub split_number_counts: BTreeMap<BatchId, usize>,
    /// By the submitted trade of each split: its pending descendants, and the last batch that ended one.
    pub families: FxHashMap<TradeNumber, (usize, BatchId)>,
    pub deposits: Vec<AssetAmount>,
    /// The cash that the batches of each date debited under their batch caps.
    pub daily_cash_debits: BTreeMap<TradeDate, i128>,
    /// The rejections of the member's rows, each with the hash of its trade id.
    pub rejections: FxHashMap<u64, Vec<TradeRejection>>,
    /// The received trades that the member did not match in the batch that accepted them, each with
    /// the batch that was collecting at its match, if it has one.
    pub late_matches: FxHashMap<TradeNumber, Option<BatchId>>,
    /// The member's trades that a statement listed as rolled, each with its final batch, if it has one.
    pub rolled_trades: FxHashMap<TradeNumber, Option<BatchId>>,
    /// From batch 1. Only the first `checksums.len()` have settled.
    pub summaries: Vec<BatchSummary>,
    pub checksums: Vec<BatchChecksums>,
    /// From each log index on: the last settled batch, and the account's fingerprint.
    states: Vec<(LogIndex, (BatchId, u64))>,
}

impl MemberHistory {
    pub fn get_last_settled(&self) -> BatchId {
        BatchId(self.checksums.len() as u64)
    }

    /// Returns whether the account had `holdings` after `last_settled`, at `min_index` or later.
    pub fn has_state(
        &self,
        last_settled: BatchId,
        holdings: &[Holding],
        min_index: LogIndex,
    ) -> bool {
        let expected = (last_settled, Account::from_holdings(holdings).fingerprint);
        let first = self.states.partition_point(|(log_index, _)| *log_index <= min_index);
        self.states[first.saturating_sub(1)..].iter().any(|(_, state)| *state == expected)
    }
}

struct PendingTrade {
    trade: Trade,
    id_hash: u64,
    submitter: MemberId,
    /// The submitted trade, if this is a child.
    root: Option<TradeNumber>,
    /// The index in [`MemberHistory::accepted`], if the member submitted the trade.
    accepted_index: Option<u32>,
}

impl PendingTrade {
    fn compute_hash(&self) -> u64 {
        hash_trade(self.id_hash, &self.trade, self.submitter)
    }
}

#[derive(Default)]
struct StreamReader {
    member: MemberId,
    account: Account,
    position: LogPosition,
    /// The log index of the last `PermissionsReset`, until settlement resumes.
    reset_index: Option<LogIndex>,
    pending: FxHashMap<TradeNumber, PendingTrade>,
    /// The member's trades that each unsettled batch accepted.
    new_trades: BTreeMap<BatchId, Vec<TradeNumber>>,
    /// Of the unsettled batches.
    calls: BTreeMap<BatchId, FundingCall>,
    last_frozen: BatchId,
    outcomes: OutcomeFold,
    history: MemberHistory,
    verdict: Verdict,
}

/// Reads the events in `pages`, up to the first batch that closes and does not settle in them.
pub fn read_stream(
    member: MemberId,
    pages: Vec<Bytes>,
) -> anyhow::Result<(MemberHistory, Verdict)> {
    let mut reader = StreamReader { member, ..StreamReader::default() };
    reader.verdict.subject = format!("member {member}");
    // Debits are reserved when funding closes, but the stream only names them at settlement. So
    // the events from `FundingClosed` on wait for the statement.
    let (mut statements, mut waiting) = (FxHashMap::default(), VecDeque::new());
    for page in pages {
        for item in decode_events(&page) {
            let (log_index, event) = item?;
            if let Event::Settled(certified) = &event {
                let statement: Statement = decode(&certified.statement)?;
                statements.insert(certified.certificate.result.batch_id, statement);
            } else if let Event::CommandRecorded(recorded) = &event {
                let checksum = crate::record::hash_command(log_index, recorded);
                reader.history.command_checksums.insert(checksum);
            }
            waiting.push_back((log_index, event));
            while let Some((log_index, event)) = waiting.pop_front_if(|(_, event)| {
                !matches!(event, Event::FundingClosed { batch_id } if !statements.contains_key(batch_id))
            }) {
                reader.position.0 = log_index;
                reader.read_event(event, &mut statements)?;
                let state = (reader.history.get_last_settled(), reader.account.fingerprint);
                if reader.history.states.last().is_none_or(|(_, last)| *last != state) {
                    reader.history.states.push((log_index, state));
                }
            }
        }
    }
    Ok((reader.history, reader.verdict))
}

impl StreamReader {
    fn read_event(
        &mut self,
        event: Event,
        statements: &mut FxHashMap<BatchId, Statement>,
    ) -> anyhow::Result<()> {
        match event {
            Event::CounterpartySubmitted(notice) => {
                let SubmissionNotice { number, trade_date, trade_id, terms, .. } = notice;
                self.add_trade(
                    (trade_date, &trade_id),
                    (terms, Some(&notice.optional_terms)),
                    number,
                    false,
                );
                self.history.late_matches.extend(notice.is_unmatched.then_some((number, None)));
            }
            Event::TradeSplit(split) => self.add_children(split),
            Event::CancelledWithPredecessor { .. } => {
                self.verdict.add_count("cancelled_successors", 1)
            }
            Event::ChildInstructed { .. } => self.verdict.add_count("instructed_children", 1),
            Event::CommandRecorded(recorded) => self.read_command(*recorded)?,
            Event::Deposited(amounts) => {
                for &AssetAmount { asset, amount } in &amounts {
                    self.account.update_holding(asset, |it| it.balance += i128::from(amount));
                }
                self.history.deposits.extend(amounts);
            }
            Event::PermissionsReset => {
                self.reset_index = Some(self.position.0);
                self.account.revoke_standing_caps();
            }
            Event::PauseChanged { is_paused: false } => self.reset_index = None,
            Event::FundingCalled(call) => {
                self.last_frozen = call.batch_id;
                self.calls.insert(call.batch_id, *call);
            }
            Event::FundingClosed { batch_id } => self.reserve_debits(&statements[&batch_id]),
            Event::Settled(certified) => {
                let statement = statements.remove(&certified.certificate.result.batch_id);
                self.read_statement(&certified, statement);
            }
            _ => {}
        }
        Ok(())
    }

    /// `terms` are from the member's side.
    fn add_trade(
        &mut self,
        (trade_date, trade_id): (TradeDate, &TradeId),
        (terms, optional_terms): (TradeTerms, Option<&OptionalTerms>),
        number: TradeNumber,
        is_own: bool,
    ) {
        let (trade, history) = (terms.to_trade(self.member, number), &mut self.history);
        let submitter = if is_own { self.member } else { terms.counterparty };
        let optional_hash = hash_optional_terms(optional_terms);
        let id_hash = hash_trade_id(trade_date, trade_id) ^ optional_hash;
        let hash = hash_trade(id_hash, &trade, submitter);
        let accepted_index = is_own.then_some(history.accepted.len() as u32);
        let summary = get_batch(&mut history.summaries, self.last_frozen.next());
        if is_own {
            summary.acknowledged.insert(hash);
            history.accepted.push(AcceptedTrade::new(
                trade_date,
                trade_id,
                (&trade, optional_hash),
                submitter,
            ));
        } else {
            summary.received.insert(hash);
        }
        self.new_trades.entry(self.last_frozen.next()).or_default().push(number);
        self.pending
            .insert(number, PendingTrade { trade, id_hash, submitter, root: None, accepted_index });
    }

    fn add_children(&mut self, TradeSplit { parent, children }: TradeSplit) {
        let found = self.pending.get(&parent);
        check!(
            self.verdict,
            ExactlyOnce,
            found.is_some(),
            "trade {parent} is split, but is not pending"
        );
        let Some(&PendingTrade { trade, id_hash, submitter, root, .. }) = found else { return };
        let root = root.unwrap_or(parent);
        self.history.families.entry(root).or_default().0 += children.len();
        self.verdict.add_count("splits", (trade.seller == self.member).into());
        let batch_id = self.last_frozen.next();
        for trade in children.map(|child| child.to_trade(&trade)) {
            let child =
                PendingTrade { trade, id_hash, submitter, root: Some(root), accepted_index: None };
            let summary = get_batch(&mut self.history.summaries, batch_id);
            summary.add_child(child.compute_hash(), parent.batch_id() == batch_id);
            self.new_trades.entry(batch_id).or_default().push(trade.number);
            self.pending.insert(trade.number, child);
        }
    }
}
