//! The operator moves the next close at about the time of a `Freeze`.

use anyhow::Result;
use kairn_protocol::Command;

use super::Fault;
use crate::clock::sleep_ms;

const POSTPONEMENT_MS: u64 = 3_600_000;
/// The command is sent up to this long before a close, so that it races with the `Freeze`.
const MAX_LEAD_MS: i64 = 40;

pub async fn postpone_close(fault: &Fault<'_>) -> Result<String> {
    let set_schedule = async |delay_ms: u64| {
        let time_ms = fault.recorder.get_time_us() / 1000;
        let first_close_ms = time_ms + fault.compute_time_to_close_ms(0) + delay_ms;
        fault.authorities.execute_command(Command::SetSchedule { first_close_ms }).await
    };
    sleep_ms(fault.compute_time_to_close_ms(-fault.random.draw_from(0..MAX_LEAD_MS))).await;
    fault.record_start(&[]);
    set_schedule(POSTPONEMENT_MS).await?;
    let outage = fault.wait_for_outage().await;
    set_schedule(0).await.map(|()| format!("no batch was due for {outage:?}"))
}
