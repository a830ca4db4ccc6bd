//! Turns final nets into bilateral transfers, from each asset's debtors to its creditors.
//!
//! Equal amounts are paired first, since one transfer then clears two positions. Every other
//! transfer clears at least one, so `k` non-zero positions need at most `k - 1` transfers.

use std::cmp::Ordering;

use kairn_protocol::{AssetId, MemberId, StatementTransfer};

use crate::{
    Parallelism,
    grouping::{MemberValues, group_by_member},
    legacy::{FrozenBatch, slots::Shard},
};

#[derive(Debug)]
pub(crate) struct Transfers {
    /// Each transfer appears twice: once for its sender and once for its receiver.
    pub by_member: Vec<Vec<StatementTransfer>>,
    pub count: u64,
    /// The sum, over assets, of the larger of the numbers of debtors and creditors.
    pub lower_bound: u64,
}

/// Builds the transfers that settle the nets that `get_net` returns for a shard and slot offset.
/// Every debit must be covered, and so at most `MAX_AMOUNT`.
pub(crate) fn build_transfers(
    batch: &FrozenBatch,
    get_net: impl Fn(&Shard, usize) -> i128 + Sync,
    parallelism: Parallelism,
) -> Transfers {
    let pairings = parallelism.map(&batch.shards, |shard| {
        let mut pairing =
            Pairing { transfers: Vec::with_capacity(shard.nets.len()), lower_bound: 0 };
        let mut debits = vec![Balance(0); batch.member_count()];
        let mut credits = debits.clone();
        for (asset, offsets) in shard.iter_assets() {
            let (mut debit_count, mut credit_count) = (0, 0);
            for offset in offsets {
                // Writing to both lists avoids a branch on the sign, which is unpredictable.
                let net = get_net(shard, offset);
                let balance = Balance::new(net.unsigned_abs(), shard.members[offset]);
                (debits[debit_count], credits[credit_count]) = (balance, balance);
                debit_count += usize::from(net < 0);
                credit_count += usize::from(net > 0);
            }
            pairing.pair_asset(asset, &mut debits[..debit_count], &mut credits[..credit_count]);
        }
        pairing
    });
    Transfers {
        by_member: group_by_member(&pairings, batch.member_count(), parallelism),
        count: pairings.iter().map(|pairing| pairing.transfers.len() as u64).sum(),
        lower_bound: pairings.iter().map(|pairing| pairing.lower_bound).sum(),
    }
}

/// The unpaired part of a position, and its member, packed so that they sort as one integer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Balance(u128);

impl Balance {
    #[inline]
    fn new(amount: u128, member: MemberId) -> Self {
        Self((amount << u16::BITS) | u128::from(member.0))
    }

    #[inline]
    fn get_amount(self) -> u128 {
        self.0 >> u16::BITS
    }

    #[inline]
    fn get_member(self) -> MemberId {
        MemberId(self.0 as u16)
    }
}

#[derive(Clone, Copy)]
struct Transfer {
    amount: i64,
    asset: AssetId,
    sender: MemberId,
    receiver: MemberId,
}

/// The transfers of one shard, in ascending order of asset.
struct Pairing {
    transfers: Vec<Transfer>,
    lower_bound: u64,
}

impl Pairing {
    #[inline]
    fn pair_asset(&mut self, asset: AssetId, debits: &mut [Balance], credits: &mut [Balance]) {
        self.lower_bound += debits.len().max(credits.len()) as u64;
        // With a single debtor or creditor, any order reaches the lower bound.
        if debits.len() > 1 && credits.len() > 1 {
            self.pair_equal_amounts(asset, debits, credits);
        }
        let (mut debit_index, mut credit_index) = (0, 0);
        while let (Some(debit), Some(credit)) =
            (debits.get_mut(debit_index), credits.get_mut(credit_index))
        {
            self.transfer_lesser_amount(asset, debit, credit);
            debit_index += usize::from(debit.get_amount() == 0);
            credit_index += usize::from(credit.get_amount() == 0);
        }
        let mut unpaired = debits[debit_index..].iter().chain(&credits[credit_index..]);
        assert!(
            unpaired.all(|balance| balance.get_amount() == 0),
            "the final positions of asset {asset} do not sum to zero"
        );
    }

    fn pair_equal_amounts(
        &mut self,
        asset: AssetId,
        debits: &mut [Balance],
        credits: &mut [Balance],
    ) {
        debits.sort_unstable();
        credits.sort_unstable();
        let (mut debit_index, mut credit_index) = (0, 0);
        while let (Some(debit), Some(credit)) =
            (debits.get_mut(debit_index), credits.get_mut(credit_index))
        {
            let order = debit.get_amount().cmp(&credit.get_amount());
            if order == Ordering::Equal {
                self.transfer_lesser_amount(asset, debit, credit);
            }
            debit_index += usize::from(order.is_le());
            credit_index += usize::from(order.is_ge());
        }
    }

    #[inline]
    fn transfer_lesser_amount(
        &mut self,
        asset: AssetId,
        debit: &mut Balance,
        credit: &mut Balance,
    ) {
        let amount = debit.get_amount().min(credit.get_amount());
        if amount > 0 {
            debit.0 -= amount << u16::BITS;
            credit.0 -= amount << u16::BITS;
            self.transfers.push(Transfer {
                amount: amount.try_into().expect("a covered debit is at most MAX_AMOUNT"),
                asset,
                sender: debit.get_member(),
                receiver: credit.get_member(),
            });
        }
    }
}

impl MemberValues for Pairing {
    type Value = StatementTransfer;

    const PLACEHOLDER: StatementTransfer =
        StatementTransfer { asset: AssetId::CASH, counterparty: MemberId(0), amount: 0 };

    #[inline]
    fn visit_values(&self, mut visit: impl FnMut(usize, StatementTransfer)) {
        for &Transfer { amount, asset, sender, receiver } in &self.transfers {
            let debit = StatementTransfer { asset, counterparty: receiver, amount: -amount };
            visit(sender.to_index(), debit);
            visit(receiver.to_index(), StatementTransfer { asset, counterparty: sender, amount });
        }
    }
}
