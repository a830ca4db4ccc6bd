//! The register: each member's balances and standing caps, and each asset's supply.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{
    AssetAmount, AssetId, Deposit, Digest, Holding, MemberId, Rejection, Signature,
    extend_movements_digest, limits::MAX_AMOUNT,
};

use super::asset_map::AssetMap;

/// Stored by member, because each statement reads, and each settlement writes, one member's assets
/// in ascending order. A clone shares every map until one side changes it.
#[derive(Clone, Debug, Default)]
pub(super) struct Register {
    pub accounts: Vec<Account>,
    /// The sum of each asset's balances. It is at most [`MAX_AMOUNT`], so no credit can overflow.
    pub supplies: Arc<AssetMap>,
}

#[derive(Clone, Debug)]
pub(super) struct Account {
    pub balances: Arc<AssetMap>,
    /// What is neither drawn nor reserved: `CloseFunding` subtracts a batch's draws at once.
    pub standing_caps: Arc<AssetMap>,
    pub movements_digest: Digest,
    pub statement_salt: Digest,
}

impl Account {
    /// `admission_signature` is on the network stream, which no member can read.
    pub fn new(member: MemberId, admission_signature: Signature) -> Self {
        Self {
            balances: Arc::default(),
            standing_caps: Arc::default(),
            movements_digest: Digest::ZERO,
            statement_salt: Digest::hash_value(
                "kairn statement salt",
                &(member, admission_signature),
            ),
        }
    }

    /// Returns the holdings in ascending order of asset, with nothing reserved.
    pub fn list_holdings(&self) -> Vec<Holding> {
        let assets = self.balances.iter().chain(self.standing_caps.iter());
        let mut assets: Vec<_> = assets.map(|(asset, _)| asset).collect();
        assets.sort();
        assets.dedup();
        let holdings = assets.into_iter().map(|asset| Holding {
            asset,
            balance: self.balances.get(asset),
            reserved: 0,
            standing_cap: self.standing_caps.get(asset),
        });
        holdings.collect()
    }

    pub fn raise_standing_caps(&mut self, increments: &[AssetAmount]) -> Result<(), Rejection> {
        let increments = increments.iter().map(|increment| (increment.asset, increment.amount));
        add_amounts(Arc::make_mut(&mut self.standing_caps), increments)
            .map_err(Rejection::StandingCapExceeded)
    }

    /// Returns the amount that was revoked.
    pub fn revoke_standing_cap(&mut self, asset: AssetId) -> u64 {
        let amount = self.standing_caps.get(asset);
        Arc::make_mut(&mut self.standing_caps).update(asset, |_| 0);
        amount
    }
}

impl Register {
    /// Credits all of `deposits` or none, and returns each member's credits.
    pub fn deposit_assets(
        &mut self,
        deposits: &[Deposit],
    ) -> Result<BTreeMap<MemberId, Vec<AssetAmount>>, Rejection> {
        let increments = deposits.iter().map(|deposit| (deposit.asset, deposit.amount));
        add_amounts(Arc::make_mut(&mut self.supplies), increments)
            .map_err(Rejection::SupplyExceeded)?;
        let mut credits = BTreeMap::<_, Vec<_>>::new();
        for &Deposit { member, asset, amount } in deposits {
            credits.entry(member).or_default().push(AssetAmount { asset, amount });
        }
        for (member, member_credits) in &credits {
            let account = &mut self.accounts[member.to_index()];
            let balances = Arc::make_mut(&mut account.balances);
            for credit in member_credits {
                balances.update(credit.asset, |balance| balance + credit.amount);
            }
            account.movements_digest =
                extend_movements_digest(account.movements_digest, true, member_credits);
        }
        Ok(credits)
    }

    pub fn withdraw_asset(
        &mut self,
        member: MemberId,
        withdrawal: AssetAmount,
        reserved: u64,
    ) -> Result<(), Rejection> {
        let AssetAmount { asset, amount } = withdrawal;
        let account = &mut self.accounts[member.to_index()];
        let available = account.balances.get(asset) - reserved;
        if amount > available {
            return Err(Rejection::InsufficientBalance { available });
        }
        Arc::make_mut(&mut account.balances).update(asset, |balance| balance - amount);
        Arc::make_mut(&mut self.supplies).update(asset, |supply| supply - amount);
        account.movements_digest =
            extend_movements_digest(account.movements_digest, false, &[withdrawal]);
        Ok(())
    }
}

/// Adds all of `increments`, or none and returns the first asset that would exceed [`MAX_AMOUNT`].
fn add_amounts(
    map: &mut AssetMap,
    increments: impl Iterator<Item = (AssetId, u64)> + Clone,
) -> Result<(), AssetId> {
    for (index, (asset, amount)) in increments.clone().enumerate() {
        if amount > MAX_AMOUNT - map.get(asset) {
            for (added_asset, added_amount) in increments.take(index) {
                map.update(added_asset, |total| total - added_amount);
            }
            return Err(asset);
        }
        map.update(asset, |total| total + amount);
    }
    Ok(())
}
