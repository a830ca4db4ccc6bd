//! Builds each member's statement, and checks the result of netting against the register.

use bytes::Bytes;
use kairn_netting::{Parallelism, Resolution, RolledTrade, iter_nets};
use kairn_protocol::{
    AssetAmount, AssetId, Digest, MemberId, RollReason, Side, Statement, TradeNumber,
    TradeNumberSet, compute_statement_digest, encode,
};

use super::{
    Settlement,
    freeze::{Frozen, OpenBatch},
    funding::BatchCover,
};
use crate::member_table::map_members;

/// One member's part of a closed batch.
#[derive(Clone, Debug)]
pub(super) struct MemberResult {
    /// The non-zero changes of balance, in ascending order of asset. The debits are reserved.
    pub nets: Vec<(AssetId, i64)>,
    pub standing_draws: Vec<AssetAmount>,
    pub statement: Bytes,
    pub statement_digest: Digest,
}

/// One member's trades that do not move assets in a batch.
#[derive(Clone, Default)]
struct Exceptions {
    rolled: Vec<(RollReason, TradeNumberSet)>,
    cancelled: TradeNumberSet,
}

impl Exceptions {
    #[inline]
    fn push_rolled(&mut self, reason: RollReason, number: TradeNumber) {
        match self.rolled.iter_mut().find(|(listed_reason, _)| *listed_reason == reason) {
            Some((_, numbers)) => numbers.push(number),
            None => self.rolled.push((reason, TradeNumberSet::from_iter([number]))),
        }
    }
}

impl Settlement {
    /// Takes the transfers and the shortfalls out of `resolution`.
    pub(super) fn build_statements(
        &self,
        batch: &OpenBatch,
        resolution: &mut Resolution,
        cancelled: &[TradeNumber],
        parallelism: Parallelism,
    ) -> Vec<MemberResult> {
        let frozen = &batch.frozen;
        let cover = BatchCover { accounts: &self.register.accounts, caps: &batch.caps };
        let exceptions = self.list_exceptions(frozen, &resolution.rolled, cancelled);
        let inputs =
            resolution.transfers.drain(..).zip(resolution.shortfalls.drain(..)).zip(exceptions);
        let results = map_members(
            parallelism,
            inputs,
            |member, ((transfers, shortfalls), mut exceptions)| {
                let mut nets = Vec::with_capacity(transfers.len());
                nets.extend(iter_nets(&transfers).map(|position| {
                    (position.asset, i64::try_from(position.net).expect("a net exceeds the supply"))
                }));
                exceptions.rolled.sort_by_key(|(reason, _)| *reason);
                let statement = Statement {
                    batch_id: frozen.batch_id,
                    member,
                    call_digest: frozen.call_digests[member.to_index()],
                    retried: frozen.retried[member.to_index()].clone(),
                    transfers,
                    balances: compute_balances(&cover, member, &nets),
                    standing_draws: compute_standing_draws(&cover, member, &nets),
                    rolled: exceptions.rolled,
                    cancelled: exceptions.cancelled,
                    shortfalls,
                    movements_digest: cover.accounts[member.to_index()].movements_digest,
                    salt: cover.accounts[member.to_index()].statement_salt,
                };
                let encoded = Bytes::from(encode(&statement));
                MemberResult {
                    nets,
                    standing_draws: statement.standing_draws,
                    statement_digest: compute_statement_digest(&encoded),
                    statement: encoded,
                }
            },
        );
        assert_zero_sum(&results);
        results
    }

    fn list_exceptions(
        &self,
        frozen: &Frozen,
        rolled: &[RolledTrade],
        cancelled: &[TradeNumber],
    ) -> Vec<Exceptions> {
        let mut exceptions = vec![Exceptions::default(); frozen.call_digests.len()];
        for rolled_trade in rolled {
            let trade = &frozen.netted.trades()[rolled_trade.trade_index as usize];
            let instructions = self.instructions.get(trade.number);
            for (party, side) in [(trade.buyer, Side::Buy), (trade.seller, Side::Sell)] {
                let reason =
                    instructions.get_roll_reason(side).or(rolled_trade.cause.to_reason(side));
                let reason = reason.expect("a withheld trade has an instruction");
                exceptions[party.to_index()].push_rolled(reason, trade.number);
            }
        }
        for (trade, _) in cancelled.iter().filter_map(|number| self.backlog.find_trade(*number)) {
            exceptions[trade.buyer.to_index()].cancelled.push(trade.number);
            exceptions[trade.seller.to_index()].cancelled.push(trade.number);
        }
        exceptions
    }
}

fn compute_balances(
    cover: &BatchCover,
    member: MemberId,
    nets: &[(AssetId, i64)],
) -> Vec<AssetAmount> {
    let balances = &cover.accounts[member.to_index()].balances;
    let new_balances = nets.iter().map(|&(asset, net)| {
        let amount = balances.get(asset).checked_add_signed(net);
        AssetAmount { asset, amount: amount.expect("a debit exceeds its balance") }
    });
    new_balances.collect()
}

/// The batch authorisation is drawn first.
fn compute_standing_draws(
    cover: &BatchCover,
    member: MemberId,
    nets: &[(AssetId, i64)],
) -> Vec<AssetAmount> {
    let draws = nets.iter().map(|&(asset, net)| {
        let amount = net.min(0).unsigned_abs().saturating_sub(cover.get_batch_cap(member, asset));
        AssetAmount { asset, amount }
    });
    draws.filter(|draw| draw.amount > 0).collect()
}

fn assert_zero_sum(results: &[MemberResult]) {
    let last_assets = results.iter().filter_map(|result| result.nets.last());
    let asset_count = last_assets.map(|(asset, _)| asset.to_index() + 1).max().unwrap_or(0);
    // Each partial sum lies between minus and plus the supply, unless the invariant is violated.
    let mut sums = vec![0i64; asset_count];
    for result in results {
        for (asset, net) in &result.nets {
            sums[asset.to_index()] += net;
        }
    }
    let unbalanced_asset = sums.iter().position(|sum| *sum != 0);
    assert_eq!(unbalanced_asset, None, "the transfers of an asset do not sum to zero");
}
