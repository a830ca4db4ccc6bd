//! Changes to the directory's keys, members, instruments and parameters. Each validates all of its
//! input before it changes anything.

use std::{collections::BTreeSet, sync::Arc};

use kairn_protocol::{
    AssetId, AuditorId, Capability, IssuerId, MemberAdmission, MemberId, Parameters, Principal,
    PublicKey, Rejection, Rules, is_valid_bic, is_valid_isin,
    limits::{MAX_INSTRUMENTS, MAX_MEMBERS},
    normalize_bic,
};

use super::{Directory, Isin, Member};
use crate::validate_parameters;

impl Directory {
    /// Gives `principal` an unused `key`, and revokes its previous one.
    pub(crate) fn set_key(
        &mut self,
        principal: Principal,
        key: PublicKey,
    ) -> Result<(), Rejection> {
        self.check_new_key(key)?;
        self.insert_key(principal, key);
        Ok(())
    }

    /// Returns the first new id.
    pub(crate) fn admit_members(
        &mut self,
        admissions: &[MemberAdmission],
        rules: Rules,
    ) -> Result<u32, Rejection> {
        let first_id = self.members.len();
        check_capacity("members", first_id + admissions.len(), MAX_MEMBERS)?;
        let (mut new_bics, mut new_keys) = (BTreeSet::new(), BTreeSet::new());
        for (index, MemberAdmission { bic, key, recovery_key }) in admissions.iter().enumerate() {
            if !is_valid_bic(bic) {
                return Err(Rejection::Invalid(format!("the BIC at index {index} is malformed")));
            }
            let is_registered = if rules.has(Capability::NormalizedBics) {
                self.find_member(bic).is_some() || !new_bics.insert(normalize_bic(bic))
            } else {
                self.member_ids.contains_key(bic) || !new_bics.insert(bic)
            };
            if is_registered {
                return Err(Rejection::AlreadyRegistered(format!("BIC {bic}")));
            }
            for key in [key, recovery_key] {
                self.check_new_key(*key)?;
                if !new_keys.insert(key) {
                    return Err(build_key_conflict(*key));
                }
            }
        }
        self.names_digest.take();
        for admission in admissions {
            let member = MemberId(self.members.len() as u16);
            self.members.push(Member { bic: admission.bic.as_str().into(), is_suspended: false });
            Arc::make_mut(&mut self.member_ids).insert(admission.bic.clone(), member);
            self.insert_key(Principal::Member(member), admission.key);
            self.insert_key(Principal::Recovery(member), admission.recovery_key);
        }
        Ok(first_id as u32)
    }

    pub(crate) fn admit_issuer(&mut self, key: PublicKey) -> Result<u32, Rejection> {
        let id = self.issuer_count;
        check_capacity("issuers", usize::from(id) + 1, u16::MAX.into())?;
        self.set_key(Principal::Issuer(IssuerId(id)), key)?;
        self.issuer_count += 1;
        Ok(id.into())
    }

    pub(crate) fn permit_recovery_key(
        &mut self,
        issuer: IssuerId,
        key: PublicKey,
    ) -> Result<(), Rejection> {
        self.check_issuer(issuer)?;
        self.permitted_recovery_keys.insert(issuer, key);
        Ok(())
    }

    fn check_issuer(&self, issuer: IssuerId) -> Result<(), Rejection> {
        if issuer.0 >= self.issuer_count {
            return Err(Rejection::Invalid(format!("issuer {issuer} does not exist")));
        }
        Ok(())
    }

    /// It needs the issuer and the operator, so that neither a leaked key of the issuer nor a quorum gains a
    /// lasting power. It is never replaced in this way.
    pub(crate) fn add_recovery_key(
        &mut self,
        issuer: IssuerId,
        key: PublicKey,
    ) -> Result<(), Rejection> {
        let principal = Principal::IssuerRecovery(issuer);
        if self.keys.contains_key(&principal) {
            return Err(Rejection::AlreadyRegistered(format!("the {principal}")));
        }
        if self.permitted_recovery_keys.get(&issuer) != Some(&key) {
            let cause = format!("the operator has not permitted {key} as the {principal}");
            return Err(Rejection::Invalid(cause));
        }
        self.set_key(principal, key)
    }

    pub(crate) fn admit_auditor(&mut self, key: PublicKey) -> Result<u32, Rejection> {
        let id = self.auditor_count;
        check_capacity("auditors", usize::from(id) + 1, u16::MAX.into())?;
        self.set_key(Principal::Auditor(AuditorId(id)), key)?;
        self.auditor_count += 1;
        Ok(id.into())
    }

    pub(crate) fn revoke_auditor(&mut self, auditor: AuditorId) -> Result<(), Rejection> {
        if auditor.0 >= self.auditor_count {
            return Err(Rejection::Invalid(format!("auditor {auditor} does not exist")));
        }
        self.remove_key(Principal::Auditor(auditor));
        Ok(())
    }

    /// Returns the first new asset id.
    pub(crate) fn list_instruments(
        &mut self,
        issuer: IssuerId,
        isins: &[String],
    ) -> Result<u32, Rejection> {
        self.check_issuer(issuer)?;
        let first_id = self.asset_count() as u32;
        check_capacity(
            "instruments",
            self.instruments.listings.len() + isins.len(),
            MAX_INSTRUMENTS,
        )?;
        let mut new_isins = BTreeSet::new();
        for (index, isin) in isins.iter().enumerate() {
            if !is_valid_isin(isin) {
                return Err(Rejection::Invalid(format!("the ISIN at index {index} is malformed")));
            }
            if self.find_asset(isin).is_some() || !new_isins.insert(isin) {
                return Err(Rejection::AlreadyRegistered(format!("ISIN {isin}")));
            }
        }
        self.names_digest.take();
        let instruments = Arc::make_mut(&mut self.instruments);
        for (asset, isin) in (first_id..).zip(isins) {
            let isin = Isin::try_from(isin.as_bytes()).expect("a valid ISIN has 12 bytes");
            instruments.listings.push((isin, issuer));
            instruments.asset_ids.insert(isin, AssetId(asset));
        }
        Ok(first_id)
    }

    pub(crate) fn set_parameters(
        &mut self,
        parameters: Parameters,
        rules: Rules,
    ) -> Result<(), Rejection> {
        validate_parameters(&parameters, rules).map_err(Rejection::Invalid)?;
        self.parameters = parameters;
        Ok(())
    }

    pub(super) fn check_new_key(&self, key: PublicKey) -> Result<(), Rejection> {
        if self.principals.contains_key(&key) {
            Err(build_key_conflict(key))
        } else if !key.is_valid() {
            Err(Rejection::Invalid(format!("{key} is not a valid Ed25519 public key")))
        } else {
            Ok(())
        }
    }

    pub(super) fn remove_key(&mut self, principal: Principal) {
        self.member_keys.take();
        if let Some(key) = self.keys.remove(&principal) {
            self.principals.remove(&key);
        }
    }

    pub(super) fn insert_key(&mut self, principal: Principal, key: PublicKey) {
        self.member_keys.take();
        if let Some(previous_key) = self.keys.insert(principal, key) {
            self.principals.remove(&previous_key);
        }
        self.principals.insert(key, principal);
    }
}

fn build_key_conflict(key: PublicKey) -> Rejection {
    Rejection::AlreadyRegistered(format!("key {key}"))
}

pub(super) fn check_capacity(name: &str, count: usize, maximum: usize) -> Result<(), Rejection> {
    if count > maximum {
        return Err(Rejection::Invalid(format!("a network has at most {maximum} {name}")));
    }
    Ok(())
}
