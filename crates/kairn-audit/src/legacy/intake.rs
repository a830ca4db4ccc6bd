//! Recomputes the acknowledgement of every submitted trade.

use kairn_protocol::{
    AgreementMode, Capability, Event, Instruction, MemberId, Trade, TradeAck, TradeId, TradeNumber,
    TradeRejection,
};

use super::{close::ClosedBatch, pending_trade::PendingTrade};
use crate::{
    Auditor, ViolationKind,
    chunk::{DecodedCommand, Streams},
    claim::is_conflict,
    deferred::DeferredChecks,
    row_rules::{is_padded, is_retried_after_recovery},
    violation::Check,
};

/// The changes of a trade group whose events follow its last `TradeReceived`, in row order.
#[derive(Default)]
struct GroupEffects {
    unmatched: Vec<Trade>,
    matched: Vec<Trade>,
    id_holds: Vec<(MemberId, TradeNumber)>,
    held: Vec<TradeNumber>,
}

impl Auditor {
    pub(crate) fn replay_trades<'a>(
        &mut self,
        decoded: &DecodedCommand,
        streams: &mut Streams<'a>,
        deferred: &mut DeferredChecks<'a>,
    ) -> Check {
        let applied = decoded.get_applied_group();
        let applied = applied.filter(|(_, _, acks)| Some(acks.row_count) == decoded.row_count);
        let Some((submitter, group, acks)) = applied else {
            let (signer, cause) =
                (decoded.recorded.command.signer, "it has no answer for each row");
            return Err(ViolationKind::InvalidCommand { signer, cause });
        };
        let (trade_date, origin) =
            (group.trade_date, (submitter, decoded.recorded.command.sequence));
        let may_repeat = self.get_active_rules().has(Capability::DelayedIdExpiry)
            && self.clock.is_traded_future_date(trade_date);
        if may_repeat {
            deferred.mark_future_date();
        }
        let (first_index, mut effects) =
            (self.legacy.pending.collecting.len(), GroupEffects::default());
        for (row_index, (row, actual)) in group.iter_rows().zip(acks.iter()).enumerate() {
            let row = row?;
            let index_in_batch = self.legacy.pending.collecting.len() as u32;
            let number = TradeNumber::new(self.collecting_batch, index_in_batch);
            let trade_id = TradeId::from_parts(&group.id_prefix, row.id_suffix);
            let id = (trade_date, decoded.row_keys[row_index]);
            let id_hash = self.legacy.pending.id_hasher.hash_id(id);
            let pending =
                PendingTrade { trade: row.terms.to_trade(submitter, number), submitter, id_hash };
            let has_padded_id = decoded.holds_conflicts && trade_id.as_ref().is_some_and(is_padded);
            let [own_mark, counterparty_mark] = [submitter, row.terms.counterparty]
                .map(|party| self.legacy.marked_ids.find_mark(party, id));
            let withdrawals =
                [own_mark, counterparty_mark].map(|it| it.is_some_and(|it| it.is_withdrawn));
            // Whether the id was free is verified later; see `trade_ids`.
            let defect = match trade_id {
                _ if !self.clock.is_date_in_window(trade_date) => {
                    Some(TradeRejection::DateOutsideWindow)
                }
                None => Some(TradeRejection::InvalidTradeId),
                Some(_) => {
                    self.find_terms_defect(submitter, &row.terms, kairn_protocol::TradeKind::Dvp)
                }
            };
            let expected = match defect {
                _ if may_repeat
                    && trade_id.is_some()
                    && matches!(actual, TradeAck::Duplicate(_)) =>
                {
                    actual
                }
                Some(rejection) => TradeAck::Rejected(rejection),
                None if matches!(actual, TradeAck::Duplicate(_)) => actual,
                None if is_conflict(actual) => {
                    deferred.push_conflict(
                        self.find_rejection(&pending, decoded, has_padded_id, withdrawals)
                            .is_none(),
                    );
                    self.answer_conflict(&pending, decoded, &mut effects)
                }
                None => (self.find_rejection(&pending, decoded, has_padded_id, withdrawals))
                    .map_or(TradeAck::Accepted(number), TradeAck::Rejected),
            };
            if actual != expected {
                deferred.stop_at_row(row_index);
                return Err(ViolationKind::WrongAck {
                    submitter,
                    row: row_index,
                    expected,
                    actual,
                });
            }
            if trade_id.as_ref().is_some_and(|trade_id| self.trace.is_traced_id(trade_id)) {
                self.trace_submission(
                    trade_date,
                    (submitter, &pending.trade, None),
                    actual,
                    decoded,
                );
            }
            match actual {
                TradeAck::Accepted(_) => {
                    let is_marked = own_mark.is_some_and(|it| it.was_rejected_in_recovery);
                    self.accept_trade(pending, is_marked, &mut effects);
                    let trade_id = trade_id.expect("the row has no defect");
                    let counterparty = row.terms.counterparty;
                    for parties in [(submitter, counterparty), (counterparty, submitter)] {
                        if self.legacy.marked_ids.end_mark(parties, id) {
                            effects.id_holds.push((parties.0, number));
                        }
                    }
                    self.hash_accepted_trade(&pending.trade, trade_date, &trade_id);
                    let stream = row.terms.counterparty.into();
                    deferred.push_received_event(streams.take_event(stream, "TradeReceived")?);
                }
                TradeAck::Duplicate(number)
                    if self.legacy.pending.unmatched.get(&number) == Some(&submitter) =>
                {
                    self.legacy.pending.unmatched.remove(&number);
                    effects.matched.push(Trade { number, ..pending.trade });
                }
                TradeAck::Rejected(rejection) => {
                    let is_withdrawn = rejection == TradeRejection::Withdrawn;
                    let is_marked = (is_withdrawn && decoded.adds_no_trade)
                        || (is_retried_after_recovery(rejection) && self.is_recovering(submitter));
                    let id = is_marked.then_some(id);
                    match id.and_then(|id| self.legacy.marked_ids.mark_id(origin, (id, None))) {
                        Some(mark) if is_withdrawn => mark.is_withdrawn = true,
                        Some(mark) => mark.was_rejected_in_recovery = true,
                        None => {}
                    }
                }
                _ => {}
            }
        }
        if self.legacy.pending.collecting.len() > first_index {
            self.clock.traded_dates.insert(trade_date);
        }
        self.expect_match_events(&effects.unmatched, false, streams)?;
        self.expect_match_events(&effects.matched, true, streams)?;
        for (party, trade) in effects.id_holds {
            streams.expect_event(party.into(), "IdHoldApplied", &Event::IdHoldApplied { trade })?;
            self.replay_instruction((party, 0), trade, Instruction::Hold, streams)?;
        }
        for trade in effects.held {
            streams.expect_event(
                submitter.into(),
                "ConflictHeld",
                &Event::ConflictHeld { trade },
            )?;
            self.replay_instruction(origin, trade, Instruction::Hold, streams)?;
        }
        Ok(())
    }

    #[inline]
    fn accept_trade(&mut self, pending: PendingTrade, is_marked: bool, effects: &mut GroupEffects) {
        let needs_match = is_marked || self.is_recovering(pending.submitter);
        let mode = self.agreements.add_trade(pending.get_agreement(), pending.trade.amount);
        if needs_match || mode == Some(AgreementMode::Matched) {
            self.legacy.pending.unmatched.insert(pending.trade.number, pending.get_agreement().1);
            effects.unmatched.push(pending.trade);
        }
        self.legacy.pending.collecting.push(pending);
        self.summary.accepted += 1;
    }

    /// Decides whether a `row` that conflicts with an accepted trade holds that trade.
    fn answer_conflict(
        &mut self,
        row: &PendingTrade,
        decoded: &DecodedCommand,
        effects: &mut GroupEffects,
    ) -> TradeAck {
        let closed = self.legacy.closed.as_ref().map_or(&[][..], ClosedBatch::get_trades);
        if decoded.holds_conflicts
            && let Some(number) = self.legacy.pending.find_counterpart(row, closed)
            && self.validate_hold(row.submitter, decoded.recorded.command.sequence, number).is_ok()
        {
            effects.held.push(number);
            return TradeAck::Rejected(TradeRejection::ConflictingTermsHeld);
        }
        TradeAck::Rejected(TradeRejection::ConflictingTerms)
    }

    /// Returns why a well-formed `row` is rejected even if no trade has its id.
    #[inline]
    fn find_rejection(
        &self,
        row: &PendingTrade,
        decoded: &DecodedCommand,
        has_padded_id: bool,
        [is_withdrawn, is_withdrawn_by_counterparty]: [bool; 2],
    ) -> Option<TradeRejection> {
        let withdrawals = [is_withdrawn || decoded.adds_no_trade, is_withdrawn_by_counterparty];
        self.find_new_trade_rejection(
            row.get_agreement(),
            Some(row.trade.amount),
            has_padded_id,
            withdrawals,
        )
    }
}
