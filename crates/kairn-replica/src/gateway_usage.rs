//! Keeps the counters that gateways report, since only members can connect to a gateway.

use std::{collections::BTreeMap, ops::Range};

use kairn_ledger::Directory;
use kairn_platform::UsageHistory;
use kairn_protocol::{GatewayId, Principal, Usage, decode};
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct GatewayUsage(Mutex<BTreeMap<GatewayId, UsageHistory>>);

impl GatewayUsage {
    /// Takes the `usage` of a `LinkRequest`, and forgets the gateways that `directory` lacks.
    pub fn add_sample(&self, gateway: GatewayId, message: &[u8], directory: &Directory) {
        let Ok(sample) = decode(message) else { return };
        let mut histories = self.0.lock();
        histories.entry(gateway).or_default().add_sample(sample);
        histories.retain(|id, _| directory.get_key(Principal::Gateway(*id)).is_some());
    }

    /// See [`UsageHistory::measure_period`].
    pub fn measure_period(&self, gateway: GatewayId, period_ms: Range<u64>) -> Option<Usage> {
        self.0.lock().get(&gateway)?.measure_period(period_ms)
    }
}
