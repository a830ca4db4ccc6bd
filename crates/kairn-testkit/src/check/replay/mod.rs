//! Replays one member's event stream against the rules of `docs/commands.md`.
//!
//! This module holds the state and dispatches the events. `commands` applies what arrives between
//! the phases of a batch, `phases` applies those phases, and `outcomes` checks each trade's result.

mod account;
mod commands;
mod outcomes;
mod phases;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use account::{Account, Amounts};
pub use account::{sum_amounts, sum_by_asset};
use bytes::Bytes;
use kairn_protocol::*;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{BatchSummary, Verdict, check, hash_trade_id, trade_index::AcceptedTrade};

/// The indexes of the replayed member and of its counterparty, in an array by party.
const OWN: usize = 0;
const COUNTERPARTY: usize = 1;

/// A command's log index, and its index in that entry.
pub type LogPosition = (LogIndex, u32);
/// From a command on, whether a member is suspended.
pub type Suspension = (LogPosition, MemberId, bool);

/// One settled batch, as one member saw it.
#[derive(Default)]
pub struct MemberBatch {
    pub summary: BatchSummary,
    pub positions: Vec<Position>,
    pub transfers: Vec<StatementTransfer>,
    pub call_checksum: u128,
    pub statement_checksum: u128,
    /// The member's purchases of this and earlier batches that are unsettled after this batch.
    pub backlog_count: i64,
    /// Whether the funding call carried nothing, although a rolled trade could settle.
    pub omits_backlog: bool,
    /// Whether the batch froze before the previous one had settled.
    pub has_unsettled_predecessor: bool,
    /// Whether a net debit exceeded its cover, without the trades that had to roll.
    pub is_short: bool,
    /// The counterparties of the trades that rolled for lack of cover.
    pub uncovered_counterparties: BTreeSet<MemberId>,
}

/// The result of a replay, which the other checks compare.
#[derive(Default)]
pub struct MemberHistory {
    /// The trades that the member submitted and the network accepted.
    pub accepted: Vec<AcceptedTrade>,
    /// The commands other than trade groups, and whether each has a key of the back office.
    pub commands: Vec<(Command, Outcome, bool)>,
    /// Each withdrawal of a recovery, with the log index of its `PermissionsReset`, and whether it
    /// was rejected as blocked.
    pub recovery_withdrawals: Vec<(LogIndex, LogPosition, bool)>,
    pub command_checksums: FxHashSet<u128>,
    pub deposits: Vec<AssetAmount>,
    /// The cash that the batches of each date debited under their batch caps.
    pub daily_cash_debits: BTreeMap<TradeDate, i128>,
    /// The agreements that the member granted, in log order.
    pub agreements: Vec<(LogPosition, Agreement)>,
    /// Where the log rejected the member's submissions, by the hash of their trade id.
    pub rejections: FxHashMap<u64, Vec<(LogPosition, TradeRejection)>>,
    /// The last batch in which each of the member's trades rolled, if it did.
    pub last_rolls: FxHashMap<TradeNumber, BatchId>,
    /// The member's submissions that need a match because of its own recovery from a loss of data.
    pub recovery_submissions: FxHashSet<TradeNumber>,
    /// The trades that it received under trust after such a loss, and whether each was unmatched anyway.
    pub trusted_receipts: FxHashMap<TradeNumber, bool>,

    /// From batch 1.
    pub batches: Vec<MemberBatch>,
    /// From each log index on: the last settled batch, and the account's fingerprint.
    states: Vec<(LogIndex, (BatchId, u64))>,
}

impl MemberHistory {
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
    /// The index in [`MemberHistory::accepted`], if the member submitted the trade.
    accepted_index: Option<u32>,
    /// The batch that rolled the trade, unless a later one holds it.
    rolled_batch: Option<BatchId>,
    is_held: [bool; 2],
    is_cancelled: [bool; 2],
    /// Whether the trade waits for that party's submission.
    is_unmatched: [bool; 2],
}

/// A batch that has frozen and whose funding has not closed.
struct OpenBatch {
    call: FundingCall,
    trades: Vec<Trade>,
    batch: MemberBatch,
    authorisation: Option<BatchAuthorisation>,
}

#[derive(Default)]
struct Replay {
    member: MemberId,
    account: Account,
    sequences: FxHashSet<u64>,
    /// Of the last `Fence` or `ClaimEpoch`.
    fence_sequence: u64,
    last_sequence: u64,
    last_position: LogPosition,
    /// The trades of the last command, if that is an applied `RequireMatch`.
    required_matches: Vec<TradeNumber>,
    /// The highest sequence that changed each subject.
    subject_sequences: FxHashMap<commands::Subject, u64>,
    agreements: FxHashMap<MemberId, Option<AgreementMode>>,
    is_funding_stopped: bool,
    /// Set from a `PermissionsReset` until settlement resumes.
    is_recovering: bool,
    /// Set from a `PermissionsReset` until the member turns funding on.
    awaits_resumption: bool,
    /// The hashes of the ids that got a temporary rejection while either flag was set.
    postponed_ids: FxHashSet<u64>,
    /// The log index of the last `PermissionsReset`.
    reset_index: LogIndex,
    suspended_members: FxHashSet<MemberId>,
    backlog_count: i64,
    /// The new trades of the collecting batch, and their digests.
    collected: (Vec<TradeNumber>, BatchSummary),
    pending: FxHashMap<TradeNumber, PendingTrade>,
    open_batches: BTreeMap<BatchId, OpenBatch>,
    /// The batch whose funding has closed, and the member's net in it.
    closed_batch: Option<(BatchId, MemberBatch, Amounts)>,
    last_frozen: BatchId,
    history: MemberHistory,
    verdict: Verdict,
}

/// Replays the events in `pages`, up to the first batch that closes and does not settle in them.
pub fn replay_stream(
    member: MemberId,
    pages: Vec<Bytes>,
    suspensions: &[Suspension],
) -> anyhow::Result<(MemberHistory, Verdict)> {
    let mut replay = Replay { member, ..Replay::default() };
    replay.verdict.subject = format!("member {member}");
    let mut suspensions = suspensions.iter().peekable();
    // Debits are reserved when funding closes, but the stream only names them at settlement. So
    // the events from `FundingClosed` on wait for the statement.
    let (mut statements, mut waiting) = (FxHashMap::default(), VecDeque::new());
    for page in pages {
        for item in decode_events(&page) {
            let (log_index, event) = item?;
            if let Event::Settled(certified) = &event {
                statements.insert(certified.certificate.result.batch_id, (**certified).clone());
            } else if let Event::CommandRecorded(recorded) = &event {
                let checksum = crate::record::hash_command(log_index, recorded);
                replay.history.command_checksums.insert(checksum);
            }
            waiting.push_back((log_index, event));
            while let Some((log_index, event)) = waiting.pop_front_if(|(_, event)| {
                !matches!(event, Event::FundingClosed { batch_id } if !statements.contains_key(batch_id))
            }) {
                while let Some((_, member, is_suspended)) = suspensions.next_if(|it| it.0.0 < log_index) {
                    replay.suspended_members.remove(member);
                    replay.suspended_members.extend(is_suspended.then_some(member));
                }
                replay.last_position.0 = log_index;
                replay.apply_event(event, &mut statements)?;
                let state = (replay.get_last_settled(), replay.account.fingerprint);
                if replay.history.states.last().is_none_or(|(_, last)| *last != state) {
                    replay.history.states.push((log_index, state));
                }
            }
        }
    }
    Ok((replay.history, replay.verdict))
}

/// Checks that, in the batches through `last_batch`, a trade under trust is unmatched exactly if its
/// submitter's recovery requires that.
pub fn check_recovery_submissions(
    histories: &[MemberHistory],
    last_batch: BatchId,
    verdict: &mut Verdict,
) {
    let required = FxHashSet::from_iter(histories.iter().flat_map(|it| &it.recovery_submissions));
    for (number, is_unmatched) in histories.iter().flat_map(|it| &it.trusted_receipts) {
        let is_valid = number.batch_id() > last_batch || *is_unmatched == required.contains(number);
        check!(
            verdict,
            Authorisation,
            is_valid,
            "trade {number} has is_unmatched {is_unmatched} after a restore"
        );
    }
}

impl Replay {
    fn apply_event(
        &mut self,
        event: Event,
        statements: &mut FxHashMap<BatchId, CertifiedStatement>,
    ) -> anyhow::Result<()> {
        match event {
            Event::TradeReceived { number, trade_date, trade_id, terms } => {
                let mode = self.agreements.get(&terms.counterparty).copied().flatten();
                check!(self.verdict, Authorisation, mode.is_some(), "{trade_id} has no agreement");
                let trade = terms.to_trade(self.member, number);
                let is_unmatched = self.is_recovering || mode == Some(AgreementMode::Matched);
                if !is_unmatched && self.reset_index > 0 {
                    self.history.trusted_receipts.insert(number, false);
                }
                self.add_trade(hash_trade_id(trade_date, &trade_id), trade, None, is_unmatched);
            }
            Event::CommandRecorded(recorded) => self.apply_command(*recorded)?,
            Event::Deposited(amounts) => {
                for &AssetAmount { asset, amount } in &amounts {
                    self.account.update_holding(asset, |it| it.balance += i128::from(amount));
                }
                self.history.deposits.extend(amounts);
            }
            Event::CounterpartyInstruction { trade, instruction } => {
                self.apply_instruction(trade, instruction, COUNTERPARTY);
            }
            Event::ConflictHeld { trade } => {
                self.check_order(&Command::Hold { trade }, &Outcome::Applied(Receipt::Done));
                self.apply_instruction(trade, Instruction::Hold, OWN);
            }
            Event::IdHoldApplied { trade } => self.apply_instruction(trade, Instruction::Hold, OWN),
            // The member's own agreements and submissions say whether a trade waits for it.
            Event::MatchChanged { trades, is_matched } => {
                for number in trades {
                    if let Some(pending) = self.pending.get_mut(&number) {
                        let is_own = pending.accepted_index.is_some();
                        pending.is_unmatched[COUNTERPARTY] = is_own && !is_matched;
                        let is_required = self.required_matches.contains(&number);
                        pending.is_unmatched[OWN] |= !is_matched && is_required;
                        // Only the submitter's stream has the cause; see `check_recovery_submissions`.
                        if let Some(is_unmatched) = self.history.trusted_receipts.get_mut(&number)
                            && !(is_matched || is_required)
                        {
                            (*is_unmatched, pending.is_unmatched[OWN]) = (true, true);
                        }
                    }
                }
            }
            Event::RulesActivated { .. } => {}
            Event::PermissionsReset => {
                (self.is_recovering, self.is_funding_stopped) = (true, true);
                (self.awaits_resumption, self.reset_index) = (true, self.last_position.0);
                self.agreements.values_mut().flatten().for_each(|it| *it = AgreementMode::Matched);
                self.account.revoke_standing_caps();
                self.open_batches.values_mut().for_each(|batch| batch.authorisation = None);
            }
            Event::PauseChanged { is_paused } => self.is_recovering &= is_paused,
            Event::FundingCalled(call) => self.freeze_batch(*call),
            Event::FundingClosed { batch_id } => {
                let certified = statements.remove(&batch_id).expect("the event waited for it");
                self.close_funding(batch_id, &certified)?;
                let rolled = self.pending.keys().filter(|number| number.batch_id() <= batch_id);
                self.history.last_rolls.extend(rolled.map(|number| (*number, batch_id)));
            }
            Event::Settled(certified) => self.settle_batch(certified.certificate.result.batch_id),
            _ => {}
        }
        Ok(())
    }

    fn get_last_settled(&self) -> BatchId {
        BatchId(self.history.batches.len() as u64)
    }
}
