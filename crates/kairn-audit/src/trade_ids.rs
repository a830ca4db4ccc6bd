//! The trade ids of the retention window, looked up for a whole chunk at once on all threads.
//!
//! An id is stored if the history *says* that its trade was accepted. That is sound, because the
//! replay then recomputes the acknowledgements in log order and stops at the first wrong one: each
//! lookup that it uses depends only on acknowledgements that it has already confirmed.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, RandomState},
    sync::LazyLock,
};

use hashbrown::HashMap;
use kairn_protocol::{
    MemberId, Trade, TradeAck, TradeAcks, TradeDate, TradeGroup, TradeId, TradeKey, TradeNumber,
};

use crate::{pending::get_parties, workers::Workers};

/// Each partition is one job.
const PARTITION_COUNT: usize = 16;
/// A partition's ids of one date are split over tables, so that growth never copies them all.
const TABLE_COUNT: usize = 16;

/// The first trade accepted under an id.
#[derive(Clone, Copy)]
pub(crate) struct FirstTrade {
    pub(crate) number: TradeNumber,
    pub(crate) terms_hash: u64,
}

struct IdRow {
    key: TradeKey,
    row_index: usize,
    /// Present if the recorded acknowledgement is `Accepted`.
    accepted: Option<FirstTrade>,
}

/// The valid trade ids of one applied group.
pub(crate) struct GroupIds {
    trade_date: TradeDate,
    /// In order of partition, then of row.
    rows: Vec<IdRow>,
    /// The rows that could be decoded, including those with an invalid trade id.
    pub(crate) row_count: usize,
    /// By row index, for the rows whose id an earlier trade has. [`TradeIds::resolve`] fills it.
    pub(crate) first_trades: HashMap<usize, FirstTrade>,
}

impl GroupIds {
    pub(crate) fn new(submitter: MemberId, group: &TradeGroup, acks: &TradeAcks) -> Self {
        let (mut rows, mut row_count, mut acks) = (Vec::new(), 0, acks.iter());
        for row in group.iter_rows().map_while(Result::ok) {
            let accepted = match acks.next() {
                Some(TradeAck::Accepted(number)) => {
                    let terms_hash = hash_terms(&row.terms.to_trade(submitter, number));
                    Some(FirstTrade { number, terms_hash })
                }
                _ => None,
            };
            if let Some(trade_id) = TradeId::from_parts(&group.id_prefix, row.id_suffix) {
                rows.push(IdRow { key: trade_id.compute_key(), row_index: row_count, accepted });
            }
            row_count += 1;
        }
        rows.sort_by_key(|row| get_partition(row.key));
        Self { trade_date: group.trade_date, rows, row_count, first_trades: HashMap::new() }
    }

    fn get_rows(&self, partition: usize) -> &[IdRow] {
        let find_start =
            |partition| self.rows.partition_point(|it| get_partition(it.key) < partition);
        &self.rows[find_start(partition)..find_start(partition + 1)]
    }
}

#[inline]
fn get_partition(key: TradeKey) -> usize {
    key.0 as usize % PARTITION_COUNT
}

/// The hash has a random key, so a member cannot construct different terms with the same one.
#[inline]
pub(crate) fn hash_terms(trade: &Trade) -> u64 {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    let [buyer, seller] = get_parties(trade).map(|party| u64::from(party.0));
    let names = buyer << 48 | seller << 32 | u64::from(trade.instrument.0);
    HASHER.hash_one([names, trade.quantity, trade.amount])
}

type Tables = [HashMap<TradeKey, FirstTrade>; TABLE_COUNT];

#[derive(Default)]
pub(crate) struct TradeIds([BTreeMap<TradeDate, Tables>; PARTITION_COUNT]);

impl TradeIds {
    /// Looks up and stores the ids of `groups`, which are in log order.
    pub(crate) fn resolve(&mut self, mut groups: Vec<&mut GroupIds>, workers: &Workers) {
        let matches = workers.map_items(self.0.iter_mut().enumerate(), |(partition, dates)| {
            let mut matches = Vec::new();
            for (group_index, group) in groups.iter().enumerate() {
                for &IdRow { key, row_index, accepted } in group.get_rows(partition) {
                    let tables = dates.entry(group.trade_date).or_default();
                    let table = &mut tables[key.0 as usize / PARTITION_COUNT % TABLE_COUNT];
                    let first_trade = match accepted {
                        Some(trade) => table.insert(key, trade),
                        None => table.get(&key).copied(),
                    };
                    matches.extend(first_trade.map(|trade| (group_index, row_index, trade)));
                }
            }
            matches
        });
        for (group_index, row_index, first_trade) in matches.into_iter().flatten() {
            groups[group_index].first_trades.insert(row_index, first_trade);
        }
    }

    pub(crate) fn drop_dates_before(&mut self, oldest_date: TradeDate) {
        self.0.iter_mut().for_each(|dates| dates.retain(|date, _| *date >= oldest_date));
    }
}
