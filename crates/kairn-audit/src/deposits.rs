//! Deposits, and the references that make each apply once.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use kairn_protocol::{
    AssetAmount, Deposit, Digest, Event, MemberId, Principal, Receipt, ReferencedDeposit,
    extend_movements_digest, limits::MAX_DEPOSIT_REFERENCE_BYTES,
};

use crate::{
    Auditor,
    chunk::Streams,
    validation::{Validity, are_all_new, are_sums_in_range, require_rule},
    violation::Check,
};

/// By the digest of the issuer and the reference.
#[derive(Default)]
pub(crate) struct DepositReferences(HashMap<Digest, Binding>);

struct Binding {
    deposit: Deposit,
    is_credited: bool,
}

impl DepositReferences {
    fn find_binding(&self, issuer: Principal, row: &ReferencedDeposit) -> Option<&Binding> {
        self.0.get(&hash_reference(issuer, row))
    }

    fn bind_reference(&mut self, issuer: Principal, row: &ReferencedDeposit) -> &mut Binding {
        let binding = Binding { deposit: row.deposit, is_credited: false };
        self.0.entry(hash_reference(issuer, row)).or_insert(binding)
    }
}

fn hash_reference(issuer: Principal, row: &ReferencedDeposit) -> Digest {
    Digest::hash_value("kairn audit reference", &(issuer, &row.reference))
}

impl Auditor {
    pub(crate) fn validate_deposits(&self, issuer: Principal, deposits: &[Deposit]) -> Validity {
        self.validate_deposit_rows(issuer, deposits.iter())?;
        self.validate_supplies(deposits.iter())
    }

    pub(crate) fn validate_referenced_deposits(
        &self,
        issuer: Principal,
        rows: &[ReferencedDeposit],
    ) -> Validity {
        self.validate_references(issuer, rows)?;
        let uncredited = rows.iter().filter(|row| {
            self.deposit_references.find_binding(issuer, row).is_none_or(|it| !it.is_credited)
        });
        self.validate_supplies(uncredited.map(|row| &row.deposit))
    }

    /// A command that fails only for a supply still binds its references.
    pub(crate) fn replay_rejected_deposits(
        &mut self,
        issuer: Principal,
        rows: &[ReferencedDeposit],
    ) {
        if self.validate_references(issuer, rows).is_ok() {
            for row in rows {
                self.deposit_references.bind_reference(issuer, row);
            }
        }
    }

    pub(crate) fn replay_referenced_deposits(
        &mut self,
        issuer: Principal,
        rows: &[ReferencedDeposit],
        streams: &mut Streams,
    ) -> Check<Receipt> {
        let (mut deposits, mut duplicate_rows) = (Vec::new(), Vec::new());
        for (row_index, row) in (0..).zip(rows) {
            let binding = self.deposit_references.bind_reference(issuer, row);
            if std::mem::replace(&mut binding.is_credited, true) {
                duplicate_rows.push(row_index);
            } else {
                deposits.push(row.deposit);
            }
        }
        self.replay_deposits(&deposits, streams)?;
        Ok(Receipt::Deposits { duplicate_rows })
    }

    pub(crate) fn replay_deposits(&mut self, deposits: &[Deposit], streams: &mut Streams) -> Check {
        let mut credits = BTreeMap::<MemberId, Vec<AssetAmount>>::new();
        for &Deposit { member, asset, amount } in deposits {
            *self.supplies.entry(asset).or_default() += amount;
            credits.entry(member).or_default().push(AssetAmount { asset, amount });
        }
        for (member, amounts) in credits {
            let account = &mut self.accounts[member.to_index()];
            amounts.iter().for_each(|it| account.get_holding_mut(it.asset).balance += it.amount);
            let digest = &mut account.movements_digest;
            *digest = extend_movements_digest(*digest, true, &amounts);
            streams.expect_event(member.into(), "Deposited", &Event::Deposited(amounts))?;
        }
        Ok(())
    }

    fn validate_references(&self, issuer: Principal, rows: &[ReferencedDeposit]) -> Validity {
        self.validate_deposit_rows(issuer, rows.iter().map(|row| &row.deposit))?;
        let references = rows.iter().map(|row| row.reference.as_str());
        let are_valid = are_all_new(references, |reference| is_malformed_reference(reference));
        require_rule(are_valid, "a reference is malformed, or occurs twice")?;
        let is_consistent = |row: &ReferencedDeposit| {
            self.deposit_references
                .find_binding(issuer, row)
                .is_none_or(|it| it.deposit == row.deposit)
        };
        require_rule(rows.iter().all(is_consistent), "a reference is bound to another deposit")
    }

    fn validate_deposit_rows<'a>(
        &self,
        signer: Principal,
        deposits: impl ExactSizeIterator<Item = &'a Deposit> + Clone,
    ) -> Validity {
        self.validate_assets(deposits.clone().map(|deposit| deposit.asset))?;
        for Deposit { member, asset, .. } in deposits {
            let issuer = Principal::Issuer(self.directory.assets[asset.to_index()].1);
            require_rule(issuer == signer, "the signer is not the issuer")?;
            require_rule(!self.book.servicing.is_retired(*asset), "the instrument is retired")?;
            self.validate_no_removal(*member)?;
        }
        Ok(())
    }

    fn validate_supplies<'a>(&self, deposits: impl Iterator<Item = &'a Deposit>) -> Validity {
        let get_supply = |asset| self.supplies.get(&asset).copied().unwrap_or(0);
        let is_in_range = are_sums_in_range(deposits.map(|it| (it.asset, it.amount)), get_supply);
        require_rule(is_in_range, "the supply exceeds 2^63 - 1")
    }
}

fn is_malformed_reference(reference: &str) -> bool {
    !(1..=MAX_DEPOSIT_REFERENCE_BYTES).contains(&reference.len())
        || reference.contains(char::is_control)
        || reference.starts_with(char::is_whitespace)
        || reference.ends_with(char::is_whitespace)
}
