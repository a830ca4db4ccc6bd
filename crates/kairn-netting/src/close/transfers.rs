//! Turns final nets into transfers, from each asset's debtors to its creditors.
//!
//! Equal amounts are paired first, since one transfer then clears two positions. Every other transfer
//! clears at least one, so `k` non-zero positions need at most `k - 1` transfers. The rest are paired
//! in order of member. The transfers of an asset are a function of its nets alone.

use kairn_protocol::{AssetId, MemberId, StatementTransfer};

use super::ByMember;

/// The non-zero change of one balance. A debit is negative.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Net {
    pub amount: i64,
    pub asset: AssetId,
    pub member: MemberId,
}

#[derive(Clone, Copy, Debug)]
struct Transfer {
    amount: i64,
    asset: AssetId,
    sender: MemberId,
    receiver: MemberId,
}

/// The transfers of cash, or of one shard's instruments.
#[derive(Debug)]
pub struct Transfers {
    nets: Vec<Net>,
    by_member: ByMember<StatementTransfer>,
    pub(super) count: u64,
    /// The sum, over assets, of the larger of the numbers of debtors and creditors.
    pub(super) lower_bound: u64,
}

impl Transfers {
    /// `nets` are in ascending order of asset and then of member, and each asset's sum to zero.
    pub(super) fn new(nets: Vec<Net>, member_count: usize) -> Self {
        let mut pairing =
            Pairing { transfers: Vec::with_capacity(nets.len()), ..Pairing::default() };
        nets.chunk_by(|left, right| left.asset == right.asset)
            .for_each(|it| pairing.pair_asset(it));
        let sides =
            pairing.transfers.iter().flat_map(|&Transfer { amount, asset, sender, receiver }| {
                [
                    (sender, StatementTransfer { asset, counterparty: receiver, amount: -amount }),
                    (receiver, StatementTransfer { asset, counterparty: sender, amount }),
                ]
            });
        let (count, lower_bound) = (pairing.transfers.len() as u64, pairing.lower_bound);
        Self { nets, by_member: ByMember::new(member_count, sides), count, lower_bound }
    }

    /// Returns the changes of balance, in ascending order of asset and then of member.
    pub fn nets(&self) -> &[Net] {
        &self.nets
    }

    /// Returns the transfers that `member` sends or receives, in ascending order of asset.
    pub fn get(&self, member: MemberId) -> &[StatementTransfer] {
        self.by_member.get(member)
    }
}

const NO_DEBIT: u16 = u16::MAX;

#[derive(Default)]
struct Pairing {
    transfers: Vec<Transfer>,
    lower_bound: u64,
    /// The unpaired amounts of the current asset, as positive numbers.
    debits: Vec<(i64, MemberId)>,
    credits: Vec<(i64, MemberId)>,
    /// A hash table of the debits by amount: the first of each bucket, and then the next of each.
    links: Vec<u16>,
}

impl Pairing {
    #[inline]
    fn pair_asset(&mut self, nets: &[Net]) {
        let asset = nets[0].asset;
        if self.debits.len() < nets.len() {
            self.debits.resize(nets.len(), Default::default());
            self.credits.resize(nets.len(), Default::default());
        }
        let (mut debit_count, mut credit_count) = (0, 0);
        for net in nets {
            // Writing to both lists avoids a branch on the sign, which is unpredictable.
            self.debits[debit_count] = (-net.amount, net.member);
            self.credits[credit_count] = (net.amount, net.member);
            debit_count += usize::from(net.amount < 0);
            credit_count += usize::from(net.amount > 0);
        }
        self.lower_bound += debit_count.max(credit_count) as u64;
        // With a single debtor or creditor, any order reaches the lower bound.
        if debit_count > 1 && credit_count > 1 {
            (debit_count, credit_count) = self.pair_equal_amounts(asset, debit_count, credit_count);
        }
        let (mut debit_index, mut credit_index) = (0, 0);
        while debit_index < debit_count && credit_index < credit_count {
            let (debit, credit) = (&mut self.debits[debit_index], &mut self.credits[credit_index]);
            let amount = debit.0.min(credit.0);
            self.transfers.push(Transfer { amount, asset, sender: debit.1, receiver: credit.1 });
            (debit.0, credit.0) = (debit.0 - amount, credit.0 - amount);
            debit_index += usize::from(debit.0 == 0);
            credit_index += usize::from(credit.0 == 0);
        }
        let is_balanced = debit_index == debit_count && credit_index == credit_count;
        assert!(is_balanced, "the final positions of asset {asset} do not sum to zero");
    }

    /// Pairs each credit with the first unpaired debit of its amount. Returns the remaining counts.
    fn pair_equal_amounts(
        &mut self,
        asset: AssetId,
        debit_count: usize,
        credit_count: usize,
    ) -> (usize, usize) {
        let (debits, credits) =
            (&mut self.debits[..debit_count], &mut self.credits[..credit_count]);
        let bucket_count = (8 * debit_count).next_power_of_two();
        let shift = u64::BITS - bucket_count.ilog2();
        let get_bucket =
            |amount: i64| ((amount as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> shift) as usize;
        self.links.clear();
        self.links.resize(bucket_count + debit_count, NO_DEBIT);
        for (index, debit) in debits.iter().enumerate().rev() {
            self.links[bucket_count + index] =
                std::mem::replace(&mut self.links[get_bucket(debit.0)], index as u16);
        }
        for credit in credits.iter_mut() {
            let mut link = get_bucket(credit.0);
            while let Some(debit) = debits.get_mut(usize::from(self.links[link])) {
                let next_link = bucket_count + usize::from(self.links[link]);
                if debit.0 == credit.0 {
                    self.transfers.push(Transfer {
                        amount: debit.0,
                        asset,
                        sender: debit.1,
                        receiver: credit.1,
                    });
                    (debit.0, credit.0, self.links[link]) = (0, 0, self.links[next_link]);
                    break;
                }
                link = next_link;
            }
        }
        (remove_zeros(debits), remove_zeros(credits))
    }
}

/// Moves the non-zero amounts to the front, and returns their number.
fn remove_zeros(amounts: &mut [(i64, MemberId)]) -> usize {
    let mut count = 0;
    for index in 0..amounts.len() {
        amounts[count] = amounts[index];
        count += usize::from(amounts[index].0 != 0);
    }
    count
}
