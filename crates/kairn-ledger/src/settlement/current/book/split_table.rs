//! The descendants of each split trade.

use std::{collections::BTreeMap, io};

use kairn_protocol::{BatchId, MemberId, Trade, TradeNumber};
use serde::{Deserialize, Serialize};

use crate::{
    book_change::{FinalTotals, SubmittedTrade},
    snapshot::{SnapshotReader, SnapshotWriter},
    trade_map::TradeMap,
};

/// A submitted trade that was split, while any of its descendants is pending.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Family {
    root: Trade,
    /// In order of creation, which is that of their numbers.
    pub descendants: Vec<Descendant>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Descendant {
    pub number: TradeNumber,
    pub parent: TradeNumber,
    /// Whether it is neither split nor final.
    is_pending: bool,
}

impl Family {
    fn find_descendant(&mut self, number: TradeNumber) -> Option<&mut Descendant> {
        self.descendants.iter_mut().find(|descendant| descendant.number == number)
    }

    /// Returns the pending descendants of `ancestor`, or `None` if it has no children.
    fn list_pending(&self, ancestor: TradeNumber) -> Option<Vec<TradeNumber>> {
        let (mut numbers, mut pending) = (vec![ancestor], Vec::new());
        for descendant in &self.descendants {
            if numbers.binary_search(&descendant.parent).is_ok() {
                numbers.push(descendant.number);
                pending.extend(descendant.is_pending.then_some(descendant.number));
            }
        }
        (numbers.len() > 1).then_some(pending)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Splits {
    /// By root.
    families: TradeMap<Family>,
    /// The root of each descendant in `families`.
    roots: TradeMap<TradeNumber>,
    /// The split trades that no statement has listed as cancelled, with the batch of their children.
    parents: TradeMap<BatchId>,
    /// By submitter and counterparty: how many more trades are pending than `Admission` counts.
    surplus_counts: BTreeMap<[MemberId; 2], u64>,
}

impl Splits {
    pub fn has_family(&self, root: TradeNumber) -> bool {
        self.families.get(root).is_some()
    }

    pub fn get_root(&self, number: TradeNumber) -> TradeNumber {
        self.roots.get(number).copied().unwrap_or(number)
    }

    /// Returns the terms with which a split trade was submitted, while a descendant is pending.
    pub fn find_root_trade(&self, root: TradeNumber) -> Option<Trade> {
        self.families.get(root).map(|family| family.root)
    }

    /// Returns the ascending pending descendants of a split trade, or `None` for any other number.
    pub fn find_descendants(&self, number: TradeNumber) -> Option<Vec<TradeNumber>> {
        let family = self.families.get(self.get_root(number));
        let descendants = family.and_then(|family| family.list_pending(number));
        descendants.or_else(|| self.parents.get(number).map(|_| Vec::new()))
    }

    /// Returns `number`, or the pending trades that have replaced it.
    pub fn list_unsplit_trades(&self, number: TradeNumber) -> Vec<TradeNumber> {
        self.find_descendants(number).unwrap_or_else(|| vec![number])
    }

    /// Returns the batch of the children of a split trade that no statement has listed as cancelled.
    pub fn find_children_batch(&self, number: TradeNumber) -> Option<BatchId> {
        self.parents.get(number).copied()
    }

    pub fn remove_parent(&mut self, number: TradeNumber) {
        self.parents.remove(number);
    }

    /// Notes that a child is final. Returns its root if no descendant of that is pending any more.
    pub fn finish_child(&mut self, number: TradeNumber) -> Option<TradeNumber> {
        let root = *self.roots.get(number)?;
        let mut family = self.families.remove(root)?;
        family.find_descendant(number)?.is_pending = false;
        if family.descendants.iter().any(|descendant| descendant.is_pending) {
            self.families.insert(root, family);
            return None;
        }
        family.descendants.iter().for_each(|descendant| _ = self.roots.remove(descendant.number));
        Some(root)
    }

    /// Omits the first final trades of each pair with a surplus, so its count stays above 0 while it has a trade.
    pub fn subtract_surplus(&mut self, finals: &mut FinalTotals) {
        self.surplus_counts.retain(|&[submitter, counterparty], surplus_count| {
            let totals = finals.totals.get_mut(submitter.to_index());
            if let Some(total) = totals.and_then(|it| it.get_mut(counterparty.to_index())) {
                let omitted_count = total.trade_count.min(*surplus_count);
                total.trade_count -= omitted_count;
                *surplus_count -= omitted_count;
            }
            *surplus_count > 0
        });
    }

    pub(super) fn count_descendants(&self, number: TradeNumber) -> u16 {
        self.families.get(self.get_root(number)).map_or(0, |it| it.descendants.len() as u16)
    }

    pub(super) fn record_split(&mut self, submitted: &SubmittedTrade, children: [TradeNumber; 2]) {
        let parent = submitted.trade.number;
        let root = self.get_root(parent);
        let new_family = || Family { root: submitted.trade, descendants: Vec::new() };
        let mut family = self.families.remove(root).unwrap_or_else(new_family);
        family.find_descendant(parent).into_iter().for_each(|it| it.is_pending = false);
        for number in children {
            family.descendants.push(Descendant { number, parent, is_pending: true });
            self.roots.insert(number, root);
        }
        self.families.insert(root, family);
        self.parents.insert(parent, children[0].batch_id());
        *self.surplus_counts.entry(submitted.get_parties()).or_default() += 1;
    }

    pub fn write_snapshot(&self, writer: &mut SnapshotWriter) -> io::Result<()> {
        self.families.write_pages(writer)?;
        self.roots.write_pages(writer)?;
        self.parents.write_pages(writer)?;
        writer.write_items(&self.surplus_counts)
    }

    pub fn read_snapshot(reader: &mut SnapshotReader) -> io::Result<Self> {
        Ok(Self {
            families: TradeMap::read_pages(reader)?,
            roots: TradeMap::read_pages(reader)?,
            parents: TradeMap::read_pages(reader)?,
            surplus_counts: reader.collect_items::<([MemberId; 2], u64), _>()?,
        })
    }
}
