//! Edges: the pairs of members that traded, with their net cash.

use std::hint::select_unpredictable;

use kairn_protocol::{MemberId, Trade};

pub(crate) use crate::pairs::{count_pairs, get_pair_index};
use crate::{Parallelism, legacy::FrozenBatch};

/// A pair of members, with `low < high`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Edge {
    /// The net cash that `low` receives from `high`.
    pub cash: i128,
    pub low: MemberId,
    pub high: MemberId,
}

/// A member's cash totals in a frozen batch.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CashTotals {
    pub net: i128,
    /// The sum of the member's debit edges.
    pub worst_case: u128,
    pub gross_purchases: u128,
}

/// The cash of a part of a batch.
#[derive(Debug)]
struct CashMatrix {
    /// The net that the lower member receives, by pair index.
    cash: Vec<i128>,
    /// One bit per pair that traded, so that a small batch never reads the whole matrix.
    traded_bits: Vec<u64>,
    gross_purchases: Vec<u128>,
}

impl CashMatrix {
    fn new(member_count: usize) -> Self {
        let pair_count = count_pairs(member_count);
        Self {
            cash: vec![0; pair_count],
            traded_bits: vec![0; pair_count.div_ceil(64)],
            gross_purchases: vec![0; member_count],
        }
    }

    fn add_trades(&mut self, trades: &[Trade]) {
        let Self { cash, traded_bits, gross_purchases } = self;
        for trade in trades {
            let pair = get_pair_index(trade.buyer, trade.seller);
            let amount = trade.amount as i64;
            let receipt = select_unpredictable(trade.seller < trade.buyer, amount, -amount);
            cash[pair] += i128::from(receipt);
            traded_bits[pair / 64] |= 1 << (pair % 64);
            gross_purchases[trade.buyer.to_index()] += u128::from(trade.amount);
        }
    }
}

/// The cash of a batch, as the sum of one matrix per thread.
#[derive(Debug, Default)]
pub(crate) struct CashMatrices(Vec<CashMatrix>);

impl CashMatrices {
    pub fn add_trades(&mut self, trades: &[Trade], member_count: usize, parallelism: Parallelism) {
        let chunks = trades.chunks(trades.len().div_ceil(parallelism.get_thread_count()).max(1));
        let missing = self.0.len()..chunks.len();
        self.0.extend(parallelism.map(missing, |_| CashMatrix::new(member_count)));
        parallelism.map(self.0.iter_mut().zip(chunks), |(matrix, chunk)| matrix.add_trades(chunk));
    }
}

/// Returns the edges in ascending order of pair index, and each member's totals.
pub(crate) fn compute_edges(
    CashMatrices(matrices): &CashMatrices,
    member_count: usize,
) -> (Vec<Edge>, Vec<CashTotals>) {
    let mut edges = Vec::new();
    let mut totals = vec![CashTotals::default(); member_count];
    let mut high = 0;
    for word_index in 0..count_pairs(member_count).div_ceil(64) {
        let mut bits = matrices.iter().fold(0, |bits, part| bits | part.traded_bits[word_index]);
        while bits != 0 {
            let pair = word_index * 64 + bits.trailing_zeros() as usize;
            bits &= bits - 1;
            while count_pairs(high + 1) <= pair {
                high += 1;
            }
            let low = pair - count_pairs(high);
            let cash: i128 = matrices.iter().map(|part| part.cash[pair]).sum();
            totals[low].net += cash;
            totals[high].net -= cash;
            totals[if cash < 0 { low } else { high }].worst_case += cash.unsigned_abs();
            edges.push(Edge { cash, low: MemberId(low as u16), high: MemberId(high as u16) });
        }
    }
    for (member, totals) in totals.iter_mut().enumerate() {
        totals.gross_purchases = matrices.iter().map(|part| part.gross_purchases[member]).sum();
    }
    (edges, totals)
}

/// Like [`compute_edges`], for `batch` with `added`, and without the trades that `opposites` reverse.
pub(crate) fn amend_edges(
    batch: &FrozenBatch,
    added: &[Trade],
    opposites: &[Trade],
    parallelism: Parallelism,
) -> (Vec<Edge>, Vec<CashTotals>) {
    let mut matrix = CashMatrix::new(batch.member_count());
    for edge in &batch.edges {
        let pair = get_pair_index(edge.low, edge.high);
        matrix.cash[pair] = edge.cash;
        matrix.traded_bits[pair / 64] |= 1 << (pair % 64);
    }
    matrix.add_trades(opposites);
    matrix.gross_purchases = batch.cash_totals.iter().map(|it| it.gross_purchases).collect();
    for opposite in opposites {
        matrix.gross_purchases[opposite.seller.to_index()] -= u128::from(opposite.amount);
    }
    let mut matrices = CashMatrices(vec![matrix]);
    matrices.add_trades(added, batch.member_count(), parallelism.limit_to(added.len()));
    compute_edges(&matrices, batch.member_count())
}
