//! Replays one member's event stream against the rules of `docs/commands.md`.
//!
//! This module holds the state and dispatches the events. `commands` applies what arrives between
//! the phases of a batch, `phases` applies those phases, and `outcomes` checks each trade's result.

mod commands;
mod history;
mod outcomes;
mod phases;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use kairn_protocol::{
    AssetId, BatchAuthorisation, BatchId, CertifiedStatement, Event, FundingCall, LogIndex,
    MemberId, RollReason, Trade, TradeNumber, decode_events,
};
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::history::{AccountState, MemberBatch, MemberHistory};
use super::{
    account::Account,
    trade_index::hash_trade_id,
    verdict::{Verdict, check},
};

struct PendingTrade {
    trade: Trade,
    /// See [`super::trade_index::hash_trade`].
    hash: u64,
    /// The index in [`MemberHistory::accepted`], if the member submitted the trade.
    accepted_index: Option<u32>,
    /// Whether the trade is in no batch.
    is_rolled: bool,
    /// By party: the member, then its counterparty.
    is_held: [bool; 2],
    is_cancelled: [bool; 2],
}

impl PendingTrade {
    /// Returns the reason for which the parties' instructions keep the trade from settling.
    fn get_required_reason(&self) -> Option<RollReason> {
        match (self.is_cancelled, self.is_held) {
            ([true, true], _) => Some(RollReason::Cancelling),
            (_, [true, _]) => Some(RollReason::OwnHold),
            (_, [_, true]) => Some(RollReason::CounterpartyHold),
            _ => None,
        }
    }
}

/// A batch that has frozen and not settled.
struct OpenBatch {
    call: FundingCall,
    trades: Vec<Trade>,
    authorisation: Option<BatchAuthorisation>,
}

#[derive(Default)]
struct Replay {
    member: MemberId,
    account: Account,
    sequences: FxHashSet<u64>,
    fence_sequence: u64,
    /// The members that may bind this one.
    submitters: FxHashSet<MemberId>,
    backlog_count: i64,
    collected: Vec<TradeNumber>,
    pending: FxHashMap<TradeNumber, PendingTrade>,
    open_batches: BTreeMap<BatchId, OpenBatch>,
    /// The batch whose funding has closed, and the member's net in it.
    closed_batch: Option<(BatchId, MemberBatch, BTreeMap<AssetId, i128>)>,
    last_frozen: BatchId,
    history: MemberHistory,
    verdict: Verdict,
}

/// Replays the events in `pages`, up to the first batch that closes and does not settle in them.
pub fn replay_stream(
    member: MemberId,
    pages: Vec<Bytes>,
) -> anyhow::Result<(MemberHistory, Verdict)> {
    let mut replay = Replay { member, ..Replay::default() };
    // Debits are reserved when funding closes, but the stream only names them at settlement. So
    // the events from `FundingClosed` on wait for the statement.
    let mut statements = FxHashMap::default();
    let mut waiting = VecDeque::new();
    for page in pages {
        for item in decode_events(&page) {
            let (log_index, event) = item?;
            if let Event::Settled(certified) = &event {
                statements.insert(certified.certificate.result.batch_id, (**certified).clone());
            }
            waiting.push_back((log_index, event));
            while let Some((log_index, event)) = waiting.pop_front_if(|(_, event)| {
                !matches!(event, Event::FundingClosed { batch_id } if !statements.contains_key(batch_id))
            }) {
                replay.apply_event(event, &mut statements)?;
                replay.record_state(log_index);
            }
        }
    }
    Ok((replay.history, replay.verdict))
}

impl Replay {
    fn apply_event(
        &mut self,
        event: Event,
        statements: &mut FxHashMap<BatchId, CertifiedStatement>,
    ) -> anyhow::Result<()> {
        let member = self.member;
        match event {
            Event::TradeReceived { number, trade_id, terms, .. } => {
                check!(
                    self.verdict,
                    Authorisation,
                    self.submitters.contains(&terms.counterparty),
                    "member {member}: trade {trade_id} binds it without a submission agreement"
                );
                self.add_trade(hash_trade_id(&trade_id), terms.to_trade(member, number), None);
            }
            Event::CommandRecorded(recorded) => self.apply_command(*recorded)?,
            Event::Deposited(amounts) => self.apply_deposits(amounts),
            Event::CounterpartyInstruction { trade, instruction } => {
                self.apply_instruction(trade, instruction, 1);
            }
            Event::FundingCalled(call) => self.freeze_batch(*call),
            Event::FundingClosed { batch_id } => {
                let certified = statements.remove(&batch_id).expect("the event waited for it");
                self.close_funding(batch_id, &certified)?;
            }
            Event::Settled(certified) => self.settle_batch(certified.certificate.result.batch_id),
            _ => {}
        }
        Ok(())
    }

    fn get_last_settled(&self) -> BatchId {
        BatchId(self.history.batches.len() as u64)
    }

    fn record_state(&mut self, log_index: LogIndex) {
        let (last_settled, fingerprint) = (self.get_last_settled(), self.account.fingerprint);
        let last = self.history.states.last().map(|last| (last.last_settled, last.fingerprint));
        if last != Some((last_settled, fingerprint)) {
            self.history.states.push(AccountState { log_index, last_settled, fingerprint });
        }
    }
}
