//! Recomputes the acknowledgement of every submitted trade.

use kairn_protocol::{
    AgreementLimit, AssetId, Genesis, MemberId, Parameters, TradeAck, TradeDate, TradeId,
    TradeNumber, TradeRejection, TradeTerms, limits::MAX_AMOUNT,
};

use crate::{
    Auditor, ViolationKind,
    chunk::{DecodedCommand, Streams},
    deferred::DeferredChecks,
    pending::{PendingTrade, get_parties},
    trade_ids::is_repeat,
    violation::Check,
};

#[derive(Clone, Copy, Default)]
pub(crate) struct AgreementState {
    pub(crate) limit: AgreementLimit,
    /// The cash amounts of the agreement's unsettled trades.
    pub(crate) used_value: u128,
}

/// The state that decides whether a trade is accepted.
pub(crate) struct Intake {
    clock_ms: u64,
    /// The start of the retention window.
    pub(crate) oldest_date: TradeDate,
    /// By submitter, then by counterparty.
    agreements: Vec<Vec<AgreementState>>,
}

impl Intake {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let mut intake =
            Self { clock_ms: genesis.time_ms, oldest_date: TradeDate(0), agreements: Vec::new() };
        intake.advance_clock(genesis.time_ms, &genesis.parameters);
        intake
    }

    pub(crate) fn advance_clock(&mut self, time_ms: u64, parameters: &Parameters) {
        let latest_ms = self.clock_ms.saturating_add(parameters.max_clock_step_ms);
        self.clock_ms = time_ms.clamp(self.clock_ms, latest_ms);
        let today = TradeDate::from_time_ms(self.clock_ms);
        let window_start = TradeDate(today.0.saturating_sub(parameters.retention_days));
        self.oldest_date = self.oldest_date.max(window_start);
    }

    #[inline]
    pub(crate) fn get_agreement_mut(
        &mut self,
        (submitter, counterparty): (MemberId, MemberId),
    ) -> &mut AgreementState {
        get_or_extend(get_or_extend(&mut self.agreements, submitter), counterparty)
    }

    fn is_date_in_window(&self, date: TradeDate) -> bool {
        let tomorrow = TradeDate::from_time_ms(self.clock_ms).0.saturating_add(1);
        (self.oldest_date.0..=tomorrow).contains(&date.0)
    }

    /// Records a well-formed `pending` trade with a free id, if its counterparty has agreed.
    #[inline]
    fn admit_trade(&mut self, pending: &PendingTrade, has_suspended_party: bool) -> TradeAck {
        let PendingTrade { trade, .. } = pending;
        let agreement = self.get_agreement_mut(pending.get_agreement());
        let used_value = agreement.used_value + u128::from(trade.amount);
        let rejection = match agreement.limit {
            _ if has_suspended_party => TradeRejection::MemberSuspended,
            AgreementLimit::Revoked => TradeRejection::NoAgreement,
            AgreementLimit::Value(limit) if used_value > limit.into() => {
                TradeRejection::AgreementLimitExceeded
            }
            _ => {
                agreement.used_value = used_value;
                return TradeAck::Accepted(trade.number);
            }
        };
        TradeAck::Rejected(rejection)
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
        let trade_date = group.trade_date;
        for (row_index, (row, actual)) in group.iter_rows().zip(acks.iter()).enumerate() {
            let row = row?;
            let index_in_batch = self.pending.collecting.len() as u32;
            let number = TradeNumber::new(self.pending.collecting_batch, index_in_batch);
            let pending = PendingTrade { trade: row.terms.to_trade(submitter, number), submitter };
            let trade_id = TradeId::from_parts(&group.id_prefix, row.id_suffix);
            let expected = match self.find_defect(submitter, trade_date, trade_id, &row.terms) {
                Some(rejection) => TradeAck::Rejected(rejection),
                // Whether the id was free is verified later; see `trade_ids`.
                None if is_repeat(actual) => actual,
                None => {
                    let is_suspended = self.directory.is_any_suspended(get_parties(&pending.trade));
                    self.intake.admit_trade(&pending, is_suspended)
                }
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
            let Some(trade_id) = trade_id else { continue };
            if self.trace.is_traced_id(&trade_id) {
                self.trace_submission(trade_date, &pending, actual, decoded);
            }
            if expected == TradeAck::Accepted(number) {
                self.pending.collecting.push(pending);
                self.summary.accepted += 1;
                let stream = row.terms.counterparty.into();
                deferred.push_received_event(streams.take_event(stream, "TradeReceived")?);
            }
        }
        Ok(())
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
        let conditions = [
            (self.intake.is_date_in_window(trade_date), TradeRejection::DateOutsideWindow),
            (trade_id.is_some(), TradeRejection::InvalidTradeId),
            (self.directory.has_member(terms.counterparty), TradeRejection::UnknownMember),
            (terms.counterparty != submitter, TradeRejection::SelfTrade),
            (is_listed, TradeRejection::UnknownInstrument),
            ((1..=MAX_AMOUNT).contains(&terms.quantity), TradeRejection::InvalidQuantity),
            ((1..=MAX_AMOUNT).contains(&terms.amount), TradeRejection::InvalidAmount),
        ];
        conditions.into_iter().find(|(is_met, _)| !is_met).map(|(_, rejection)| rejection)
    }
}
