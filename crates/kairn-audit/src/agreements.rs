//! The submission agreements, and the unsettled trades that count against them.

use kairn_protocol::{AgreementLimit, AgreementMode, MemberId};

use crate::parties::get_or_extend;

/// The submitter, and the counterparty that grants the agreement.
pub(crate) type AgreementParties = (MemberId, MemberId);

#[derive(Clone, Copy, Default)]
struct AgreementState {
    /// `None` while the counterparty's default applies.
    limit: Option<AgreementLimit>,
    trade_count: u64,
    /// The cash amounts of the agreement's unsettled trades.
    used_value: u128,
}

#[derive(Default)]
pub(crate) struct Agreements {
    /// By submitter, then by counterparty.
    states: Vec<Vec<AgreementState>>,
    /// By counterparty. None is trusted.
    default_limits: Vec<AgreementLimit>,
}

impl Agreements {
    pub(crate) fn set_limit(&mut self, parties: AgreementParties, limit: Option<AgreementLimit>) {
        self.get_state_mut(parties).limit = limit;
    }

    pub(crate) fn set_default_limit(&mut self, counterparty: MemberId, limit: AgreementLimit) {
        *get_or_extend(&mut self.default_limits, counterparty) = limit.to_matched();
    }

    /// Turns every trusted agreement into a matched one.
    pub(crate) fn require_matching(&mut self) {
        let limits = self.states.iter_mut().flatten().filter_map(|state| state.limit.as_mut());
        limits.for_each(|limit| *limit = limit.to_matched());
    }

    /// Returns the limit that applies, and the value that counts against it.
    #[inline]
    pub(crate) fn get_usage(
        &self,
        (submitter, counterparty): AgreementParties,
    ) -> (AgreementLimit, u128) {
        let state =
            self.states.get(submitter.to_index()).and_then(|it| it.get(counterparty.to_index()));
        let AgreementState { limit, used_value, .. } = state.copied().unwrap_or_default();
        let limit = limit.or_else(|| self.default_limits.get(counterparty.to_index()).copied());
        (limit.unwrap_or_default(), used_value)
    }

    /// Returns the mode of the agreement.
    #[inline]
    pub(crate) fn add_trade(
        &mut self,
        parties: AgreementParties,
        amount: u64,
    ) -> Option<AgreementMode> {
        let state = self.get_state_mut(parties);
        state.trade_count += 1;
        state.used_value += u128::from(amount);
        self.get_usage(parties).0.get_mode()
    }

    #[inline]
    pub(crate) fn remove_trade(&mut self, parties: AgreementParties, amount: u64) {
        let state = self.get_state_mut(parties);
        state.trade_count -= 1;
        state.used_value =
            if state.trade_count == 0 { 0 } else { state.used_value - u128::from(amount) };
    }

    /// For the activation of rules 6. Earlier rules saturate a used value at 2^64 - 1, and the ledger takes
    /// over an upper bound for it, which lasts until the agreement has no unsettled trade.
    pub(crate) fn bound_saturated_values(&mut self) {
        let max_value = u128::from(u64::MAX);
        for state in self.states.iter_mut().flatten().filter(|it| it.used_value >= max_value) {
            state.used_value = max_value * u128::from(state.trade_count);
        }
    }

    #[inline]
    fn get_state_mut(
        &mut self,
        (submitter, counterparty): AgreementParties,
    ) -> &mut AgreementState {
        get_or_extend(get_or_extend(&mut self.states, submitter), counterparty)
    }
}
