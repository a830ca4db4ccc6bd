//! The operator lowers the quota of unsettled trades, so that the ledger defers rows.

use anyhow::Result;
use kairn_protocol::{Command, Parameters};

use super::Fault;

pub async fn lower_quota(fault: &Fault<'_>) -> Result<String> {
    let (parameters, authorities) = (&fault.group.plan.parameters, &fault.authorities);
    // A quarter of it is the quota for one counterparty, which the larger values reach first.
    let max_pending_trades = fault.random.choose_item([1, 4, 12, 32]);
    fault.record_start(&[]);
    let lowered = Parameters { max_pending_trades, ..parameters.clone() };
    authorities.execute_command(Command::SetParameters(lowered)).await?;
    let outage = fault.wait_for_outage().await;
    authorities.execute_command(Command::SetParameters(parameters.clone())).await?;
    Ok(format!("max_pending_trades was {max_pending_trades} for {outage:?}"))
}
