//! Each instrument's status and paying agent.

use std::sync::Arc;

use kairn_protocol::{
    AssetAction, AssetId, InstrumentStatus, InstrumentView, IssuerId, Rejection,
    limits::MAX_SERVICED_ASSETS,
};

use super::{Directory, Servicing};

impl Directory {
    #[inline]
    pub(crate) fn is_retired(&self, asset: AssetId) -> bool {
        self.servicing.statuses.get(asset.to_index()) == Some(&InstrumentStatus::Retired)
    }

    pub fn get_instrument(&self, asset: AssetId) -> InstrumentView {
        InstrumentView {
            status: self.servicing.statuses.get(asset.to_index()).copied().unwrap_or_default(),
            paying_agent: self.servicing.paying_agents.get(&asset).copied(),
        }
    }

    pub(crate) fn check_issuer_of(
        &self,
        issuer: IssuerId,
        asset: AssetId,
    ) -> Result<(), Rejection> {
        self.check_asset(asset)?;
        (self.get_issuer(asset) == Some(issuer)).then_some(()).ok_or(Rejection::NotIssuer(asset))
    }

    pub(crate) fn service_assets(
        &mut self,
        issuer: IssuerId,
        action: AssetAction,
        assets: &[AssetId],
    ) -> Result<(), Rejection> {
        self.check_action(issuer, action, assets)?;
        for &asset in assets.iter().filter(|_| action != AssetAction::RecordHolders) {
            let Servicing { statuses, paying_agents } = Arc::make_mut(&mut self.servicing);
            match action {
                AssetAction::RecordHolders => {}
                AssetAction::SetPayingAgent(Some(agent)) => _ = paying_agents.insert(asset, agent),
                AssetAction::SetPayingAgent(None) => _ = paying_agents.remove(&asset),
                AssetAction::SetStatus(status) => {
                    statuses.resize(statuses.len().max(asset.to_index() + 1), Default::default());
                    statuses[asset.to_index()] = status;
                }
            }
        }
        Ok(())
    }

    fn check_action(
        &self,
        issuer: IssuerId,
        action: AssetAction,
        assets: &[AssetId],
    ) -> Result<(), Rejection> {
        if assets.len() > MAX_SERVICED_ASSETS || !assets.is_sorted_by(|left, right| left < right) {
            return Err(Rejection::Invalid(format!(
                "assets must have at most {MAX_SERVICED_ASSETS} items, in strictly ascending order"
            )));
        }
        assets.iter().try_for_each(|asset| self.check_issuer_of(issuer, *asset))?;
        if action != AssetAction::RecordHolders && assets.contains(&AssetId::CASH) {
            return Err(Rejection::Invalid("cash has no status and no paying agent".to_owned()));
        }
        match action {
            AssetAction::SetPayingAgent(Some(agent)) => self.check_member(agent),
            AssetAction::SetStatus(InstrumentStatus::Active | InstrumentStatus::Blocked) => {
                let retired = assets.iter().find(|asset| self.is_retired(**asset));
                retired.map_or(Ok(()), |asset| Err(Rejection::InstrumentRetired(*asset)))
            }
            _ => Ok(()),
        }
    }
}
