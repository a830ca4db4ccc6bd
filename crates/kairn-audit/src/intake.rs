//! Recomputes the acknowledgement of every submitted trade.

use kairn_protocol::{
    AgreementLimit, AssetId, Event, Genesis, MemberId, Parameters, TradeAck, TradeAcks, TradeDate,
    TradeGroup, TradeId, TradeNumber, TradeRejection, TradeTerms, limits::MAX_AMOUNT,
};

use crate::{
    Auditor, ViolationKind,
    chunk::{DecodedCommand, Streams},
    commands::require_valid,
    pending::{PendingTrade, get_parties},
    trade_ids::{FirstTrade, TradeIds, hash_terms},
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
    oldest_date: TradeDate,
    pub(crate) trade_ids: TradeIds,
    /// By submitter, then by counterparty.
    agreements: Vec<Vec<AgreementState>>,
}

impl Intake {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let mut intake = Self {
            clock_ms: genesis.time_ms,
            oldest_date: TradeDate(0),
            trade_ids: TradeIds::default(),
            agreements: Vec::new(),
        };
        intake.advance_clock(genesis.time_ms, &genesis.parameters);
        intake
    }

    /// Forgets the trade ids of dates that leave the retention window.
    pub(crate) fn advance_clock(&mut self, time_ms: u64, parameters: &Parameters) {
        let latest_ms = self.clock_ms.saturating_add(parameters.max_clock_step_ms);
        self.clock_ms = time_ms.clamp(self.clock_ms, latest_ms);
        let today = TradeDate::from_time_ms(self.clock_ms);
        let window_start = TradeDate(today.0.saturating_sub(parameters.retention_days));
        self.oldest_date = self.oldest_date.max(window_start);
        self.trade_ids.drop_dates_before(self.oldest_date);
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

    /// Records a well-formed `pending` trade if it is new and its counterparty has agreed.
    #[inline]
    fn admit_trade(
        &mut self,
        first_trade: Option<&FirstTrade>,
        pending: &PendingTrade,
        has_suspended_party: bool,
    ) -> TradeAck {
        let PendingTrade { trade, .. } = pending;
        let agreement = self.get_agreement_mut(pending.get_agreement());
        let used_value = agreement.used_value + u128::from(trade.amount);
        let rejection = match (first_trade, agreement.limit) {
            (Some(first), _) if first.terms_hash == hash_terms(trade) => {
                return TradeAck::Duplicate(first.number);
            }
            (Some(_), _) => TradeRejection::ConflictingTerms,
            _ if has_suspended_party => TradeRejection::MemberSuspended,
            (_, AgreementLimit::Revoked) => TradeRejection::NoAgreement,
            (_, AgreementLimit::Value(limit)) if used_value > limit.into() => {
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
    pub(crate) fn replay_trades(
        &mut self,
        submitter: MemberId,
        group: &TradeGroup,
        acks: &TradeAcks,
        decoded: &DecodedCommand,
        streams: &mut Streams,
    ) -> Check {
        let ids = decoded.ids.as_ref().expect("an applied group of a member has ids");
        let has_all_acks = acks.row_count as usize == ids.row_count;
        require_valid(has_all_acks, decoded.recorded.command.signer, "row_count is wrong")?;
        let trade_date = group.trade_date;
        let mut actual_acks = acks.iter();
        for (row_index, row) in group.iter_rows().enumerate() {
            let row = row?;
            let index_in_batch = self.pending.collecting.len() as u32;
            let number = TradeNumber::new(self.pending.collecting_batch, index_in_batch);
            let pending = PendingTrade { trade: row.terms.to_trade(submitter, number), submitter };
            let trade_id = TradeId::from_parts(&group.id_prefix, row.id_suffix);
            let expected = match self.find_defect(submitter, trade_date, trade_id, &row.terms) {
                Some(rejection) => TradeAck::Rejected(rejection),
                None => {
                    let is_suspended = self.directory.is_any_suspended(get_parties(&pending.trade));
                    self.intake.admit_trade(
                        ids.first_trades.get(&row_index),
                        &pending,
                        is_suspended,
                    )
                }
            };
            let actual = actual_acks.next().expect("row_count was checked");
            if actual != expected {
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
                let counterparty = row.terms.counterparty;
                let terms = pending.trade.to_terms(counterparty);
                let event = Event::TradeReceived { number, trade_date, trade_id, terms };
                streams.expect_event(counterparty.into(), "TradeReceived", &event)?;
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
