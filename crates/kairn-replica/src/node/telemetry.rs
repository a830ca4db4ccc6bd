//! A replica's measurements of itself.

use std::sync::Arc;

use kairn_platform::UsageHistory;
use parking_lot::Mutex;

use crate::{
    gateway_usage::GatewayUsage,
    monitoring::Metrics,
    timeline::{SlipTracker, Timelines},
};

/// What the replica measures for its console, its metrics and `kairn batch`. No result depends on it.
#[derive(Default)]
pub(crate) struct Telemetry {
    pub metrics: Metrics,
    pub timelines: Timelines,
    pub slip: Mutex<SlipTracker>,
    pub usage: Arc<Mutex<UsageHistory>>,
    pub gateway_usage: GatewayUsage,
}
