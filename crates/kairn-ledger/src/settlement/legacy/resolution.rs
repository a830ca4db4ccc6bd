//! Passes a batch and its cover to netting, which decides the trades that settle.

use std::sync::Arc;

use kairn_netting::{
    Parallelism,
    legacy::{
        BacklogRules, CarriedResolution, Funding, MemberStatus, QueueKind, Readmission, Resolution,
        WaitingTrades, resolve_batch, resolve_carrying_batch,
    },
};
use kairn_protocol::{Capability, TradeNumber};

use super::{
    LegacySettlement, carried::CarriedOutcome, freeze::OpenBatch, statements::MemberResult,
};
use crate::{
    admitted::AdmittedClose,
    member_table::iter_member_ids,
    settlement::{cover::BatchCover, progress::Step},
};

pub(super) struct BatchResolution {
    /// Its `rolled` has only trades of [`super::freeze::Frozen::netted`].
    pub resolution: Resolution,
    /// Present from rules 4.
    pub carried: Option<CarriedOutcome>,
    /// For the first members, any result that is valid unless the member has a trade to list.
    pub prepared_results: Vec<Option<MemberResult>>,
}

impl LegacySettlement {
    pub(super) fn resolve_funding(
        &mut self,
        batch: &mut OpenBatch,
        close: &AdmittedClose,
        parallelism: Parallelism,
        on_step: &mut dyn FnMut(Option<Step>),
    ) -> BatchResolution {
        let is_readmission_enabled = close.is_readmission_enabled;
        let (funded, prepared_results) = self.take_prepared_resolution(batch, parallelism).unzip();
        let mut prepared_results = prepared_results.unwrap_or_default();
        let (frozen, is_carrying) = (&batch.frozen, batch.frozen.carried.is_some());
        let can_carry = close.rules.has(Capability::CarriedBacklog);
        if !is_carrying && let Some(resolution) = funded {
            let carried = can_carry.then(CarriedOutcome::default);
            return BatchResolution { resolution, carried, prepared_results };
        }
        let (added_edge_count, _) = frozen.count_carried_edges_and_legs(&self.waiting);
        let withheld = match is_carrying {
            true => self.prepare_waiting_trades(batch, is_readmission_enabled),
            false => Vec::new(),
        };

        let cover = BatchCover { accounts: &self.register.accounts, caps: &batch.caps };
        let members = iter_member_ids().zip(&self.members).take(batch.caps.len());
        let statuses = members.map(|(member, state)| match cover.is_authorised(member) {
            _ if state.is_suspended => MemberStatus::Suspended,
            false => MemberStatus::Unauthorised,
            true => MemberStatus::Active,
        });
        let funding = Funding {
            cover: &cover,
            statuses: &statuses.collect::<Vec<_>>(),
            withheld: &batch.list_withheld_indexes(&self.instructions),
            readmission: match is_readmission_enabled {
                true => Readmission::default(),
                false => Readmission::Disabled,
            },
        };
        let end_step = |ended_step| {
            on_step(match ended_step {
                kairn_netting::legacy::Step::Legs => Some(Step::Exclusion),
                kairn_netting::legacy::Step::Exclusion if is_readmission_enabled => {
                    Some(Step::Readmission)
                }
                _ => None,
            });
        };
        if !can_carry {
            let resolution = resolve_batch(&frozen.netted, &funding, parallelism, end_step);
            return BatchResolution { resolution, carried: None, prepared_results };
        }

        let waiting = if is_carrying {
            Arc::make_mut(&mut self.waiting)
        } else {
            &mut WaitingTrades::default()
        };
        let find_trades = |numbers: &[TradeNumber]| {
            let mut trades = Vec::with_capacity(numbers.len());
            self.backlog.iter_trades(numbers).for_each(|(trade, _)| trades.push(*trade));
            trades
        };
        let rules = match close.rules.has(Capability::BacklogSetSearch) {
            true => BacklogRules::Rules5 { previous_absences: &self.last_absences },
            false => BacklogRules::Rules4,
        };
        let CarriedResolution {
            mut resolution,
            retried,
            mut queue_kinds,
            is_funded,
            is_complete,
            absences,
        } = resolve_carrying_batch(
            &frozen.netted,
            (waiting, &find_trades),
            rules,
            &funding,
            funded,
            parallelism,
            end_step,
        );
        if is_carrying {
            self.last_resolution.is_incomplete = !is_complete;
            self.last_absences = absences;
        } else if !is_complete {
            queue_kinds.fill(QueueKind::Due);
        }
        if !is_funded {
            prepared_results.clear();
        }
        let counts = &mut resolution.counts;
        counts.edge_count += added_edge_count;
        counts.value += withheld.iter().map(|trade| u128::from(trade.amount)).sum::<u128>();
        for count in [&mut counts.trade_count, &mut counts.retried_count, &mut counts.rolled_count]
        {
            *count += withheld.len() as u64;
        }
        let offset = retried.len() as u32;
        let rolled_count = resolution.rolled.partition_point(|trade| trade.trade_index < offset);
        let rolled = resolution.rolled.drain(..rolled_count).collect();
        resolution.rolled.iter_mut().for_each(|trade| trade.trade_index -= offset);
        let carried = Some(CarriedOutcome { retried, rolled, withheld, queue_kinds });
        BatchResolution { resolution, carried, prepared_results }
    }
}
