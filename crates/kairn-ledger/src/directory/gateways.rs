//! The gateways that the operator has admitted.

use kairn_protocol::{GatewayId, GatewayInfo, Principal, Rejection, limits::MAX_GATEWAYS};

use super::{Directory, registration::check_capacity, replicas::check_address};

impl Directory {
    /// Returns the gateways in ascending order of id.
    pub fn list_gateways(&self) -> Vec<GatewayInfo> {
        self.gateways.values().cloned().collect()
    }

    pub(crate) fn set_gateway(&mut self, info: GatewayInfo) -> Result<(), Rejection> {
        check_address(&info.address)?;
        match self.gateways.get(&info.id) {
            Some(current) if current.key == info.key => {}
            Some(_) => return Err(Rejection::AlreadyRegistered(format!("gateway {}", info.id))),
            None => {
                check_capacity("gateways", self.gateways.len() + 1, MAX_GATEWAYS)?;
                self.set_key(Principal::Gateway(info.id), info.key)?;
            }
        }
        self.gateways.insert(info.id, info);
        Ok(())
    }

    pub(crate) fn remove_gateway(&mut self, id: GatewayId) -> Result<(), Rejection> {
        if self.gateways.remove(&id).is_none() {
            return Err(Rejection::Invalid(format!("gateway {id} does not exist")));
        }
        self.remove_key(Principal::Gateway(id));
        Ok(())
    }
}
