//! The register: each member's balances and standing caps, and each asset's supply.

use std::{collections::BTreeMap, io, sync::Arc};

use kairn_protocol::{
    AssetAmount, AssetId, Deposit, Digest, Holding, MemberId, Rejection, Signature,
    extend_movements_digest, limits::MAX_AMOUNT,
};

use super::asset_map::AssetMap;
use crate::snapshot::{SnapshotReader, SnapshotWriter};

/// Starts each snapshot of `Settlement`, which has the register under all rules.
pub(super) const SNAPSHOT_MAGIC: &[u8; 8] = b"KAIRNSET";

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

    /// A closed batch always settles, so its draws can be taken at once. No revocation and no later
    /// batch can then reach them.
    pub fn draw_standing_caps(&mut self, draws: &[AssetAmount]) {
        for draw in draws {
            Arc::make_mut(&mut self.standing_caps).update(draw.asset, |cap| {
                cap.checked_sub(draw.amount).expect("a debit exceeds its authorisation")
            });
        }
    }

    pub fn apply_nets(&mut self, nets: &[(AssetId, i64)]) {
        if nets.is_empty() {
            return;
        }
        let balances = Arc::make_mut(&mut self.balances);
        for &(asset, net) in nets {
            balances.update(asset, |balance| {
                balance.checked_add_signed(net).expect("a reserved debit exceeds its balance")
            });
        }
    }

    /// Lowers the cap to at most `kept_amount`, and returns the amount that was revoked.
    pub fn revoke_standing_cap(&mut self, asset: AssetId, kept_amount: u64) -> u64 {
        let amount = self.standing_caps.get(asset).saturating_sub(kept_amount);
        Arc::make_mut(&mut self.standing_caps).update(asset, |cap| cap - amount);
        amount
    }
}

impl Register {
    /// Each account is released once it is written, so that the next settlement need not copy it.
    pub fn write_snapshot(self, writer: &mut SnapshotWriter) -> io::Result<()> {
        write_amounts(writer, &self.supplies)?;
        for account in self.accounts {
            writer.write_value(&account.movements_digest)?;
            writer.write_value(&account.statement_salt)?;
            write_amounts(writer, &account.balances)?;
            write_amounts(writer, &account.standing_caps)?;
        }
        Ok(())
    }

    pub fn read_snapshot(reader: &mut SnapshotReader, member_count: usize) -> io::Result<Self> {
        let supplies = read_amounts(reader)?;
        let accounts = (0..member_count).map(|_| {
            Ok(Account {
                movements_digest: reader.read_value()?,
                statement_salt: reader.read_value()?,
                balances: read_amounts(reader)?,
                standing_caps: read_amounts(reader)?,
            })
        });
        Ok(Self { accounts: accounts.collect::<io::Result<_>>()?, supplies })
    }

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

/// Writes each asset as the difference from the one before, which is usually one byte.
fn write_amounts(writer: &mut SnapshotWriter, amounts: &AssetMap) -> io::Result<()> {
    let mut previous = 0;
    writer.write_items(
        amounts
            .iter()
            .map(|(asset, amount)| (asset.0 - std::mem::replace(&mut previous, asset.0), amount)),
    )
}

fn read_amounts(reader: &mut SnapshotReader) -> io::Result<Arc<AssetMap>> {
    let (mut amounts, mut asset) = (AssetMap::default(), AssetId(0));
    reader.read_items(|(difference, amount): (u32, u64)| {
        asset.0 = asset.0.saturating_add(difference);
        amounts.update(asset, |_| amount);
    })?;
    Ok(Arc::new(amounts))
}
