//! The operator moves the next close at about the time of a `Freeze`.

use anyhow::Result;
use kairn_protocol::Command;
use kairn_replica::Faults;

use super::Fault;
use crate::clock::sleep_ms;

const POSTPONEMENT_MS: u64 = 3_600_000;
/// The command is sent up to this long before a close, so that it races with the `Freeze`.
const MAX_LEAD_MS: u64 = 80;
/// Each sync of a log takes this much longer around that close. The race needs a command that is in
/// the log at the close, and not yet applied.
const SYNC_DELAY_MS: u64 = 80;
/// The time for which the delay is set before and after the close.
const DELAY_MARGIN_MS: u64 = 120;

pub async fn postpone_close(fault: &Fault<'_>) -> Result<String> {
    let set_schedule = async |delay_ms: u64| {
        let time_ms = fault.recorder.get_time_us() / 1000;
        let first_close_ms = time_ms + fault.compute_time_to_close_ms(0) + delay_ms;
        fault.authorities.execute_command(Command::SetSchedule { first_close_ms }).await
    };
    sleep_ms(fault.compute_time_to_close_ms(-(DELAY_MARGIN_MS as i64))).await;
    fault.record_start(&[]);
    let postpone = async {
        sleep_ms(DELAY_MARGIN_MS - fault.random.draw_from(1..=MAX_LEAD_MS)).await;
        set_schedule(POSTPONEMENT_MS).await
    };
    futures::try_join!(delay_log_syncs(fault), postpone)?;
    let outage = fault.wait_for_outage().await;
    set_schedule(0).await.map(|()| format!("no batch was due for {outage:?}"))
}

async fn delay_log_syncs(fault: &Fault<'_>) -> Result<()> {
    let replicas = fault.monitor.list_replicas().into_iter();
    let claims = Vec::from_iter(replicas.filter_map(|replica| fault.claim_replica(replica, None)));
    let set_delay = |sync_delay_ms| {
        claims
            .iter()
            .try_for_each(|it| it.set_faults(&Faults { sync_delay_ms, ..Faults::default() }))
    };
    set_delay(SYNC_DELAY_MS)?;
    sleep_ms(2 * DELAY_MARGIN_MS).await;
    set_delay(0)
}
