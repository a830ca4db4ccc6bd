//! Decides when the holders of an asset are recorded, and copies what another thread needs to list them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kairn_protocol::{AssetId, BatchId, BatchResult, Digest, HolderRecord, MemberId, TradeDate};

use super::{
    CurrentSettlement,
    book::PendingCopy,
    holder_state::{DueRecord, HolderState},
};
use crate::{member_table::iter_member_ids, settlement::asset_map::AssetMap};

/// [`HolderCopy::iter_records`] builds the records of about this many balances and trades at a time.
const MAX_PASS_ITEMS: usize = 4 << 20;
/// For more assets than this, a copy shares the register, which the next `Settle` must then copy.
const MAX_COPIED_ASSETS: usize = 1024;

/// The holders of some or all assets after one batch. Taking it is quick, and reading it may take seconds.
#[derive(Debug)]
pub struct HolderCopy {
    pub batch_id: BatchId,
    pub business_date: TradeDate,
    pub settlement_digest: Digest,
    /// `None` stands for all assets, after a day's last batch.
    pub assets: Option<BTreeSet<AssetId>>,
    /// By member.
    balances: Vec<Arc<AssetMap>>,
    supplies: Arc<AssetMap>,
    /// The sums of the movements that `balances` and `supplies` include, and the batch does not.
    movements: BTreeMap<(AssetId, MemberId), i128>,
    trades: PendingCopy,
    pending_trade_count: usize,
}

impl CurrentSettlement {
    pub(super) fn note_movement(&mut self, member: MemberId, asset: AssetId, amount: i128) {
        let HolderState { movements, later_movements, .. } = &mut self.holders;
        let list = if self.closed_batch.is_some() { later_movements } else { movements };
        list.push((member, asset, amount));
    }

    pub(super) fn request_record(&mut self, assets: &[AssetId]) {
        self.holders.requests.entry(self.book.collecting_batch()).or_default().extend(assets);
    }

    /// Follows the `Settle` of `result`.
    pub(super) fn note_settled_batch(&mut self, result: &BatchResult) {
        self.holders.movements = std::mem::take(&mut self.holders.later_movements);
        self.due_record = self.holders.requests.remove(&result.batch_id).map(DueRecord::Requested);
        let is_last = result.business_day.is_some_and(|day| day.is_last);
        self.holders.settled_day = Some((result.get_business_date(), is_last));
        if is_last {
            self.due_record = Some(DueRecord::EndOfDay);
        }
        self.detect_date_change();
    }

    /// Follows each `Freeze` and `Settle`. Without a calendar, only the next batch's date shows a day's last batch.
    pub(super) fn detect_date_change(&mut self) {
        let next_batch =
            self.open_batches.front().filter(|it| it.batch_id == self.chain.batch_id.next());
        if let (Some((date, is_recorded @ false)), Some(next)) =
            (&mut self.holders.settled_day, next_batch)
        {
            let close_date = TradeDate::from_time_ms(next.digests.close_time_ms);
            if next.business_day.map_or(close_date, |day| day.date) != *date {
                (*is_recorded, self.due_record) = (true, Some(DueRecord::EndOfDay));
            }
        }
    }

    /// See [`crate::Settlement::copy_due_holders`].
    pub fn copy_due_holders(&self) -> Option<HolderCopy> {
        match self.due_record.as_ref()? {
            DueRecord::EndOfDay => self.copy_holders(None),
            DueRecord::Requested(assets) => self.copy_holders(Some(assets.clone())),
        }
    }

    /// See [`crate::Settlement::copy_holders`].
    pub fn copy_holders(&self, assets: Option<BTreeSet<AssetId>>) -> Option<HolderCopy> {
        let (business_date, _) =
            self.holders.settled_day.filter(|_| self.closed_batch.is_none())?;
        let copy_amounts = |amounts: &Arc<AssetMap>| match &assets {
            Some(assets) if assets.len() <= MAX_COPIED_ASSETS => {
                let mut copy = AssetMap::default();
                assets.iter().for_each(|asset| copy.update(*asset, |_| amounts.get(*asset)));
                Arc::new(copy)
            }
            _ => amounts.clone(),
        };
        let mut movements = BTreeMap::new();
        for &(member, asset, amount) in &self.holders.movements {
            if assets.as_ref().is_none_or(|assets| assets.contains(&asset)) {
                *movements.entry((asset, member)).or_default() += amount;
            }
        }
        Some(HolderCopy {
            batch_id: self.chain.batch_id,
            business_date,
            settlement_digest: self.chain.digest,
            balances: self.register.accounts.iter().map(|it| copy_amounts(&it.balances)).collect(),
            supplies: copy_amounts(&self.register.supplies),
            movements,
            trades: self.book.copy_pending_trades(assets.as_ref(), self.chain.batch_id),
            pending_trade_count: self.pending_trade_count() as usize,
            assets,
        })
    }
}

impl HolderCopy {
    /// Returns an upper bound of the balances and trades that a pass over the copy reads.
    pub fn count_items(&self) -> usize {
        self.pending_trade_count + self.balances.iter().map(|it| it.count_amounts()).sum::<usize>()
    }

    /// Returns one record for each of `assets`. If that is `None`, it may omit an asset without a holder or a trade.
    pub fn iter_records(&self) -> impl Iterator<Item = HolderRecord> {
        let pass_count = self.count_items() / MAX_PASS_ITEMS + 1;
        let pass_count =
            pass_count.min(self.assets.as_ref().map_or(usize::MAX, BTreeSet::len)) as u32;
        (0..pass_count).flat_map(move |pass| {
            self.build_records(|asset| {
                (pass_count == 1 || asset.0 % pass_count == pass)
                    && self.assets.as_ref().is_none_or(|assets| assets.contains(&asset))
            })
        })
    }

    fn build_records(&self, is_selected: impl Fn(AssetId) -> bool) -> Vec<HolderRecord> {
        let create_record =
            |asset| HolderRecord::new_empty(asset, self.batch_id, self.business_date);
        let moved = self.movements.keys().map(|(asset, _)| *asset);
        let known =
            moved.chain(self.assets.iter().flatten().copied()).filter(|it| is_selected(*it));
        let mut records = BTreeMap::from_iter(known.map(|asset| (asset, create_record(asset))));
        for (member, balances) in iter_member_ids().zip(&self.balances) {
            for (asset, balance) in balances.iter().filter(|(asset, _)| is_selected(*asset)) {
                records
                    .entry(asset)
                    .or_insert_with(|| create_record(asset))
                    .balances
                    .push((member, balance));
            }
        }
        self.trades.visit_transfers(&is_selected, |asset, transfer| {
            records
                .entry(asset)
                .or_insert_with(|| create_record(asset))
                .pending_trades
                .push(transfer)
        });
        for record in records.values_mut() {
            record.pending_trades.sort_unstable_by_key(|transfer| transfer.number);
            self.reverse_movements(record);
        }
        records.into_values().collect()
    }

    /// Also sets the supply.
    fn reverse_movements(&self, record: &mut HolderRecord) {
        let subtract = |total: u64, amount: i128| {
            u64::try_from(i128::from(total) - amount)
                .expect("the result is an earlier balance or supply")
        };
        let (asset, balances, mut moved_total) = (record.asset, &mut record.balances, 0);
        for (&(_, member), &amount) in
            self.movements.range((asset, MemberId(0))..=(asset, MemberId(u16::MAX)))
        {
            let index = balances.binary_search_by_key(&member, |(holder, _)| *holder);
            let index = index
                .inspect_err(|index| balances.insert(*index, (member, 0)))
                .unwrap_or_else(|it| it);
            balances[index].1 = subtract(balances[index].1, amount);
            moved_total += amount;
        }
        balances.retain(|(_, balance)| *balance > 0);
        record.supply = subtract(self.supplies.get(asset), moved_total);
    }
}
