//! Faults of gateways.

use std::time::Duration;

use anyhow::Result;
use kairn_protocol::{Command, GatewayInfo};

use super::{Fault, FaultKind};
use crate::{Host, clock::Poller};

const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);

impl Fault<'_> {
    /// Runs `strike` with the exclusive use of up to `max_count` running gateways, unless none is free.
    /// The supervisor then restarts those that it killed.
    pub(crate) async fn strike_gateways(
        &self,
        max_count: usize,
        strike: impl AsyncFnOnce(&mut [GatewayInfo]) -> Result<String>,
    ) -> Result<String> {
        let mut gateways =
            self.random.shuffle_items(self.state.borrow().gateways.values().cloned().collect());
        gateways.truncate(max_count);
        if gateways.is_empty() {
            return Ok(String::new());
        }
        for gateway in &gateways {
            self.state.borrow_mut().gateways.remove(&gateway.id);
            self.driver.start_gateway(gateway.id)?;
        }
        self.record_start(&[]);
        let ids = Vec::from_iter(gateways.iter().map(|gateway| gateway.id.0));
        tracing::info!("{} strikes gateways {ids:?}", self.kind);
        let detail = strike(&mut gateways).await?;
        self.state.borrow_mut().gateways.extend(gateways.into_iter().map(|it| (it.id, it)));
        Ok(format!("gateways {ids:?} {detail}"))
    }
}

pub async fn kill_gateways(fault: &Fault<'_>) -> Result<String> {
    let max_count = if fault.kind == FaultKind::KillAllGateways { usize::MAX } else { 1 };
    let strike = async |gateways: &mut [GatewayInfo]| {
        gateways.iter().for_each(|gateway| fault.driver.kill_gateway(gateway.id));
        Ok(format!("killed for {:?}", fault.wait_for_outage().await))
    };
    fault.strike_gateways(max_count, strike).await
}

pub async fn pause_gateway(fault: &Fault<'_>) -> Result<String> {
    let strike = async |gateways: &mut [GatewayInfo]| {
        let host = Host::Gateway(gateways[0].id);
        fault.driver.set_paused(host, true)?;
        let outage = fault.wait_for_outage().await;
        fault.driver.set_paused(host, false).map(|()| format!("paused for {outage:?}"))
    };
    fault.strike_gateways(1, strike).await
}

/// Alone, it requires every member to leave the draining gateway. Overlapping, it may revoke the
/// gateway while members still use it.
pub async fn replace_gateway(fault: &Fault<'_>) -> Result<String> {
    let strike = async |gateways: &mut [GatewayInfo]| {
        fault.state.borrow_mut().last_gateway.0 += 1;
        let added = fault.driver.create_gateway(fault.state.borrow().last_gateway)?;
        let removed =
            GatewayInfo { is_draining: true, ..std::mem::replace(&mut gateways[0], added.clone()) };
        let (added_id, gateway) = (added.id, removed.id);
        fault.driver.start_gateway(added_id)?;
        for info in [added, removed] {
            fault.authorities.execute_command(Command::SetGateway(info)).await?;
        }
        fault.wait_for_outage().await;
        let poller = Poller::new(format!("gateway {gateway} has no streams"), DRAIN_TIMEOUT);
        let count_streams = async || {
            let mut views = fault.monitor.fetch_gateways().await?.into_iter();
            let status = views.find(|view| view.info.id == gateway).and_then(|view| view.status);
            anyhow::Ok(status.map(|it| it.submit_stream_count + it.subscription_count))
        };
        while !fault.is_overlapping && count_streams().await? != Some(0) {
            poller.wait_for_retry().await?;
        }
        fault.authorities.execute_command(Command::RemoveGateway { gateway }).await?;
        fault.random.sleep_randomly(500).await;
        fault.driver.kill_gateway(gateway);
        Ok(format!("drained, and replaced by gateway {added_id}"))
    };
    fault.strike_gateways(1, strike).await
}
