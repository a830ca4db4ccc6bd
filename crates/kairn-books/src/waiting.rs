//! The net of the trades that wait for cover at a freeze, which a funding call of rules 6 omits.

use std::sync::{Arc, LazyLock};

use kairn_protocol::{BatchId, Digest, FundingCall, InstrumentStatus, MemberId, TradeNumber};

use crate::{
    Backlog, Books,
    account::Account,
    backlog::is_shortage,
    legacy::get_carried,
    net::{Net, NetTotals},
    outcomes::Outcomes,
};

type ComputeNet = Box<dyn FnOnce() -> Arc<NetTotals> + Send>;

/// The net of the trades that were eligible at a call's freeze, are not in its positions, and lacked cover in the last
/// earlier statement of the stream that listed them. It is computed on first use, so that no authorisation waits for it.
#[derive(Clone)]
pub struct WaitingNet(Arc<LazyLock<Arc<NetTotals>, ComputeNet>>);

impl WaitingNet {
    fn new(compute_net: impl FnOnce() -> Arc<NetTotals> + Send + 'static) -> Self {
        Self(Arc::new(LazyLock::new(Box::new(compute_net))))
    }

    /// The first call can scan the backlog, so an async caller must use a blocking thread.
    pub fn compute_totals(&self) -> Arc<NetTotals> {
        Arc::clone(&self.0)
    }
}

impl std::fmt::Debug for WaitingNet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.compute_totals().fmt(formatter)
    }
}

impl Books {
    /// Returns false if no trade waited at the freeze of `batch_id`, which has settled. Otherwise its statement's
    /// record tells.
    pub fn may_have_waiting_net(&self, batch_id: BatchId) -> bool {
        let batches = self.checkpoint.extension.waiting_batches;
        batches.is_some_and(|(first, last)| (first..=last).contains(&batch_id))
    }

    /// Must be called at the freeze of `call`. Returns `None` if no trade can be waiting.
    pub(crate) fn prepare_waiting_net(
        &self,
        call: &Arc<FundingCall>,
        call_digest: Digest,
        account: Option<&Arc<Account>>,
    ) -> Option<WaitingNet> {
        let saved_nets = &self.checkpoint.extension.later_waiting_nets;
        if let Some((_, net)) = saved_nets.iter().find(|(digest, _)| *digest == call_digest) {
            return net.clone().map(|net| WaitingNet::new(|| net));
        }
        let (current, net) = (&self.account.current, self.backlog_nets.shortages.clone());
        let is_current = current.is_genesis_current || current.activation_batch.is_some();
        if net.trade_count == 0 || !is_current || get_carried(call).is_some() {
            return None;
        }
        let (member, backlog) = (self.checkpoint.member, self.checkpoint.backlog.clone());
        let account = account.cloned().unwrap_or_else(|| Arc::new(self.account.clone()));
        let call = call.clone();
        Some(WaitingNet::new(move || {
            let excluded = net_excluded_trades(member, &backlog, &account, &call);
            if excluded.trade_count == 0 { net } else { Arc::new(net.add_totals(-1, &excluded)) }
        }))
    }

    /// Returns the waiting net of the oldest frozen batch, unless it has no trades. Saves those of the later ones,
    /// because a restart reads their calls again with another backlog. It must precede the booking of the statement,
    /// which would otherwise copy the tables that these nets share.
    pub(crate) fn save_waiting_nets(&mut self) -> Option<Arc<NetTotals>> {
        let mut nets = self.frozen.iter().map(|batch| {
            (batch.call_digest, batch.waiting.as_ref().map(WaitingNet::compute_totals))
        });
        let net = nets.next()?.1.filter(|net| net.trade_count > 0);
        let (extension, batch_id) = (&mut self.checkpoint.extension, self.frozen[0].call.batch_id);
        extension.later_waiting_nets = nets.collect();
        if net.is_some() {
            extension.waiting_batches.get_or_insert((batch_id, batch_id)).1 = batch_id;
        }
        net
    }

    /// Returns [`crate::backlog::BacklogNets::shortages`] after `outcomes`, which the backlog has not taken yet.
    pub(crate) fn net_shortages(&self, outcomes: &Outcomes) -> Arc<NetTotals> {
        let shortages = &self.backlog_nets.shortages;
        if outcomes.earlier.is_empty() && outcomes.new_rolled.is_empty() {
            return shortages.clone();
        }
        let mut change = Net::default();
        for (table, index, outcome) in self.iter_earlier_outcomes(outcomes) {
            let reasons = [table.get_roll_reason(index), outcome.get_roll_reason()];
            match reasons.map(|reason| reason.is_some_and(is_shortage)) {
                [false, true] => change.add_trade(table.get_terms(index)),
                [true, false] => change.remove_trade(table.get_terms(index)),
                _ => {}
            }
        }
        for (index, _) in outcomes.new_rolled.iter().filter(|(_, reason)| is_shortage(*reason)) {
            change.add_trade(self.frozen[0].period.trades.get_terms(*index));
        }
        Arc::new(shortages.add_totals(1, &change.compute_totals()))
    }
}

/// Returns the net of the trades of `backlog` that last rolled for lack of cover, and are parked or join `call`.
/// It reads the terms of the other trades only if a party may be unavailable, or an instrument blocked.
fn net_excluded_trades(
    member: MemberId,
    backlog: &Backlog,
    account: &Account,
    call: &FundingCall,
) -> NetTotals {
    let has_unavailable_party =
        account.is_suspended || account.current.availability.values().any(|it| !it);
    let has_blocked_instrument = call.batch_id <= account.current.last_retirement_batch
        || account.current.inactive_instruments.values().any(|it| *it == InstrumentStatus::Blocked);
    let joined = Vec::from_iter(call.retried.iter());
    let (mut net, mut indexes) = (Net::default(), Vec::new());
    for (&batch_id, table) in backlog.0.iter().filter(|(_, table)| table.get_summary().has_shortage)
    {
        let numbers = TradeNumber::new(batch_id, 0)..TradeNumber::new(batch_id.next(), 0);
        let [start, end] =
            [numbers.start, numbers.end].map(|bound| joined.partition_point(|it| *it < bound));
        let joined = &joined[start..end];
        if has_unavailable_party
            || has_blocked_instrument
            || Some(batch_id) <= account.current.activation_batch
        {
            indexes.extend(table.iter_indexes(|_| true));
        } else {
            let candidates = account.instructions.range(numbers).map(|it| it.0).chain(joined);
            indexes.extend(candidates.filter_map(|number| table.find_pending(*number)));
            indexes.extend(table.iter_indexes(|state| state.is_unmatched()));
            indexes.sort();
            indexes.dedup();
        }
        for index in indexes.drain(..) {
            if table.get_roll_reason(index).is_some_and(is_shortage) {
                let trade = table.get_state(index);
                if joined.binary_search(&trade.number).is_ok()
                    || account.find_parking_reason(member, &trade).is_some()
                {
                    net.add_trade(&trade.terms);
                }
            }
        }
    }
    net.compute_totals()
}
