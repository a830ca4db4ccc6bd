//! Recomputes the acknowledgement of every submitted trade.

use kairn_protocol::{
    AgreementLimit, AgreementMode, AssetId, Capability, Event, Instruction, MemberId, Trade,
    TradeAck, TradeDate, TradeId, TradeNumber, TradeRejection, TradeTerms, limits::MAX_AMOUNT,
};

use crate::{
    Auditor, ViolationKind,
    chunk::{DecodedCommand, Streams},
    claim::is_conflict,
    close::ClosedBatch,
    deferred::DeferredChecks,
    marked_ids::MarkedIds,
    pending::{PendingTrade, get_parties},
    violation::Check,
};

#[derive(Clone, Copy, Default)]
pub(crate) struct AgreementState {
    pub(crate) limit: AgreementLimit,
    /// The cash amounts of the agreement's unsettled trades.
    pub(crate) used_value: u128,
}

/// The submission agreements, and the marks that affect a later submission.
#[derive(Default)]
pub(crate) struct Intake {
    /// By submitter, then by counterparty.
    agreements: Vec<Vec<AgreementState>>,
    pub(crate) marked_ids: MarkedIds,
}

/// The changes of a trade group whose events follow its last `TradeReceived`, in row order.
#[derive(Default)]
struct GroupEffects {
    unmatched: Vec<Trade>,
    matched: Vec<Trade>,
    id_holds: Vec<(MemberId, TradeNumber)>,
    held: Vec<TradeNumber>,
}

impl Intake {
    /// Turns every trusted agreement into a matched one.
    pub(crate) fn require_matching(&mut self) {
        self.agreements.iter_mut().flatten().for_each(|it| it.limit = it.limit.to_matched());
    }

    #[inline]
    pub(crate) fn get_agreement_mut(
        &mut self,
        (submitter, counterparty): (MemberId, MemberId),
    ) -> &mut AgreementState {
        get_or_extend(get_or_extend(&mut self.agreements, submitter), counterparty)
    }
}

#[inline]
fn get_or_extend<T: Default>(items: &mut Vec<T>, member: MemberId) -> &mut T {
    if items.len() <= member.to_index() {
        items.resize_with(member.to_index() + 1, T::default);
    }
    &mut items[member.to_index()]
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
        let (first_index, mut effects) = (self.pending.collecting.len(), GroupEffects::default());
        for (row_index, (row, actual)) in group.iter_rows().zip(acks.iter()).enumerate() {
            let row = row?;
            let index_in_batch = self.pending.collecting.len() as u32;
            let number = TradeNumber::new(self.pending.collecting_batch, index_in_batch);
            let trade_id = TradeId::from_parts(&group.id_prefix, row.id_suffix);
            let id_hash = self.pending.hash_id(trade_date, trade_id.as_ref());
            let pending =
                PendingTrade { trade: row.terms.to_trade(submitter, number), submitter, id_hash };
            let has_padded_id = decoded.holds_conflicts && trade_id.as_ref().is_some_and(is_padded);
            let [own_mark, counterparty_mark] = [submitter, row.terms.counterparty].map(|party| {
                self.intake.marked_ids.find_mark(party, (trade_date, trade_id.as_ref()?))
            });
            let withdrawals =
                [own_mark, counterparty_mark].map(|it| it.is_some_and(|it| it.is_withdrawn));
            // Whether the id was free is verified later; see `trade_ids`.
            let expected = match self.find_defect(submitter, trade_date, trade_id, &row.terms) {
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
                self.trace_submission(trade_date, &pending, actual, decoded);
            }
            match actual {
                TradeAck::Accepted(_) => {
                    let is_marked = own_mark.is_some_and(|it| it.was_rejected_in_recovery);
                    self.accept_trade(pending, is_marked, &mut effects);
                    let trade_id = trade_id.expect("the row has no defect");
                    let counterparty = row.terms.counterparty;
                    for parties in [(submitter, counterparty), (counterparty, submitter)] {
                        if self.intake.marked_ids.end_mark(parties, (trade_date, &trade_id)) {
                            effects.id_holds.push((parties.0, number));
                        }
                    }
                    for party in get_parties(&pending.trade) {
                        let hasher = &mut self.accounts[party.to_index()].trade_hasher;
                        hasher.add_trade(
                            number,
                            trade_date,
                            &trade_id,
                            &pending.trade.to_terms(party),
                        );
                    }
                    let stream = row.terms.counterparty.into();
                    deferred.push_received_event(streams.take_event(stream, "TradeReceived")?);
                }
                TradeAck::Duplicate(number)
                    if self.pending.unmatched.get(&number) == Some(&submitter) =>
                {
                    self.pending.unmatched.remove(&number);
                    effects.matched.push(Trade { number, ..pending.trade });
                }
                TradeAck::Rejected(rejection) => {
                    use TradeRejection::*;
                    let is_marked = match rejection {
                        Withdrawn => decoded.adds_no_trade,
                        NoAgreement | AgreementLimitExceeded | MemberSuspended => {
                            self.is_recovering(submitter)
                        }
                        _ => false,
                    };
                    let id =
                        trade_id.filter(|_| is_marked).map(|it| (trade_date, it.compute_key()));
                    match id.and_then(|id| self.intake.marked_ids.mark_id(origin, (id, None))) {
                        Some(mark) if rejection == Withdrawn => mark.is_withdrawn = true,
                        Some(mark) => mark.was_rejected_in_recovery = true,
                        None => {}
                    }
                }
                _ => {}
            }
        }
        if self.pending.collecting.len() > first_index {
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

    fn is_recovering(&self, member: MemberId) -> bool {
        self.schedule.is_recovering || self.accounts[member.to_index()].is_recovering
    }

    #[inline]
    fn accept_trade(&mut self, pending: PendingTrade, is_marked: bool, effects: &mut GroupEffects) {
        let needs_match = is_marked || self.is_recovering(pending.submitter);
        let agreement = self.intake.get_agreement_mut(pending.get_agreement());
        agreement.used_value += u128::from(pending.trade.amount);
        if needs_match || agreement.limit.get_mode() == Some(AgreementMode::Matched) {
            self.pending.unmatched.insert(pending.trade.number, pending.get_agreement().1);
            effects.unmatched.push(pending.trade);
        }
        self.pending.collecting.push(pending);
        self.summary.accepted += 1;
    }

    /// Decides whether a `row` that conflicts with an accepted trade holds that trade.
    fn answer_conflict(
        &mut self,
        row: &PendingTrade,
        decoded: &DecodedCommand,
        effects: &mut GroupEffects,
    ) -> TradeAck {
        let closed = self.closed.as_ref().map_or(&[][..], ClosedBatch::get_trades);
        if decoded.holds_conflicts
            && let Some(number) = self.pending.find_counterpart(row, closed)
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
        &mut self,
        row: &PendingTrade,
        decoded: &DecodedCommand,
        has_padded_id: bool,
        [is_withdrawn, is_withdrawn_by_counterparty]: [bool; 2],
    ) -> Option<TradeRejection> {
        let AgreementState { limit, used_value } =
            *self.intake.get_agreement_mut(row.get_agreement());
        let used_value = used_value + u128::from(row.trade.amount);
        find_failed_condition([
            (!decoded.adds_no_trade && !is_withdrawn, TradeRejection::Withdrawn),
            (!has_padded_id, TradeRejection::PaddedTradeId),
            (
                !self.directory.is_any_suspended(get_parties(&row.trade)),
                TradeRejection::MemberSuspended,
            ),
            (limit != AgreementLimit::Revoked, TradeRejection::NoAgreement),
            (
                limit.get_value().is_none_or(|limit| used_value <= limit.into()),
                TradeRejection::AgreementLimitExceeded,
            ),
            (!is_withdrawn_by_counterparty, TradeRejection::Withdrawn),
        ])
    }

    /// Returns why a row is rejected whatever was submitted before it.
    #[inline]
    fn find_defect(
        &self,
        submitter: MemberId,
        trade_date: TradeDate,
        trade_id: Option<TradeId>,
        terms: &TradeTerms,
    ) -> Option<TradeRejection> {
        let is_listed =
            terms.instrument != AssetId::CASH && self.directory.has_asset(terms.instrument);
        find_failed_condition([
            (self.clock.is_date_in_window(trade_date), TradeRejection::DateOutsideWindow),
            (trade_id.is_some(), TradeRejection::InvalidTradeId),
            (self.directory.has_member(terms.counterparty), TradeRejection::UnknownMember),
            (terms.counterparty != submitter, TradeRejection::SelfTrade),
            (is_listed, TradeRejection::UnknownInstrument),
            ((1..=MAX_AMOUNT).contains(&terms.quantity), TradeRejection::InvalidQuantity),
            ((1..=MAX_AMOUNT).contains(&terms.amount), TradeRejection::InvalidAmount),
        ])
    }
}

#[inline]
fn find_failed_condition<const N: usize>(
    conditions: [(bool, TradeRejection); N],
) -> Option<TradeRejection> {
    conditions.into_iter().find(|(is_met, _)| !is_met).map(|(_, rejection)| rejection)
}

#[inline]
fn is_padded(trade_id: &TradeId) -> bool {
    matches!(trade_id.as_bytes(), [b' ', ..] | [.., b' '])
}
