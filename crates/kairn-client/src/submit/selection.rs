//! Chooses the servers to which a client keeps `Submit` streams.

use std::sync::Arc;

use crate::server::Server;

/// The active stream and a standby, so that a failover costs no handshake.
const STREAM_COUNT: usize = 2;
const STRIPED_STREAM_COUNT: usize = 8;
/// After this many gateways have failed, the others may be lost too.
const MAX_FAULTY_GATEWAYS: usize = 2;

/// Returns the best of `servers`, best first. `is_open` tells which have an open stream.
pub(super) fn select_servers(
    servers: Vec<Arc<Server>>,
    is_open: impl Fn(&Arc<Server>) -> bool,
    is_striping: bool,
) -> Vec<Arc<Server>> {
    let open = servers.iter().filter(|server| is_open(server)).map(|it| it.get_preference());
    // A replica that failed lately may be back, and is then better than a lagging one or the leader.
    // Of two busy replicas, at least one cannot reach the leader.
    let busy_count = open.clone().filter(|it| it.is_busy && it.is_replica).count();
    let retries_replicas = (busy_count > 1 || open.clone().any(|it| it.is_lagging))
        && open.clone().all(|it| it.is_lagging || it.is_busy);
    let mut faulty_count = 0;
    let candidates = servers.into_iter().filter_map(|server| {
        let (preference, is_open) = (server.get_preference(), is_open(&server));
        let ignores_failure = is_open || (retries_replicas && !server.id.is_gateway());
        let preference = if ignores_failure { preference.ignore_failure() } else { preference };
        faulty_count += usize::from(server.id.is_gateway() && preference.is_faulty());
        (is_open || !server.is_in_backoff()).then_some((preference, server))
    });
    let mut candidates: Vec<_> = candidates.collect();
    candidates.sort_by_key(|(preference, _)| *preference);
    let gateway_count = candidates.iter().filter(|(it, _)| it.is_usable_gateway()).count();
    let max_count = if is_striping { STRIPED_STREAM_COUNT } else { STREAM_COUNT };
    let mut candidates = candidates.into_iter().map(|(_, server)| server);
    let mut selected: Vec<_> =
        candidates.by_ref().take(gateway_count.clamp(STREAM_COUNT, max_count)).collect();
    if faulty_count >= MAX_FAULTY_GATEWAYS && selected.iter().all(|it| it.id.is_gateway()) {
        selected.extend(candidates.find(|server| !server.id.is_gateway()));
    }
    selected
}
