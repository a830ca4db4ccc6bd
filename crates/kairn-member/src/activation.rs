//! Reports the rules that this build implements, and waits until the network has those that it needs.

use std::{sync::Arc, time::Duration};

use kairn_client::{Client, ClientError};
use kairn_protocol::{Capability, Command, MemberId, Rules};
use parking_lot::Mutex;

use crate::{
    MemberError,
    context::Context,
    continuity::retry_query,
    disk::Disk,
    role::{NodeRole, find_start_role},
};

/// The newest rules whose events the books can follow.
const SUPPORTED_RULES: Rules = Rules::new(6);
const _: () = assert!(SUPPORTED_RULES.includes(Rules::NEWEST));
/// The oldest rules under which the node runs. It has no code to send commands under earlier ones.
const REQUIRED_RULES: Rules = Capability::IdInstructions.first_rules();
const REPORT: Command = Command::ReportRules { version: SUPPORTED_RULES.version() };
const ACTIVATION_POLL_INTERVAL: Duration = Duration::from_millis(500);
const REPORT_RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Why a starting node waits for an activation, if it does. The API gives it to each request.
pub type ActivationProblem = Mutex<Option<String>>;

/// Waits until [`REQUIRED_RULES`] are active, and returns whether it had to. It does not open the outbox, which keeps its trades.
///
/// Meanwhile a node that would start as the active one reports its rules, which the activation needs.
pub async fn wait_for_required_rules(
    client: &Client,
    disk: &Arc<Disk>,
    (member, is_standby): (MemberId, bool),
    problem: &ActivationProblem,
) -> Result<bool, MemberError> {
    loop {
        let network = retry_query(|| client.get_network()).await?;
        if Rules::new(network.rules_version).includes(REQUIRED_RULES) {
            return Ok(problem.lock().take().is_some());
        }
        let message = format!(
            "the member node needs rules {REQUIRED_RULES}, and the network has rules {}; it waits \
             until the operator runs `kairn operator activate-rules {SUPPORTED_RULES}`",
            network.rules_version
        );
        if problem.lock().replace(message.clone()).as_ref() != Some(&message) {
            tracing::warn!(%member, "{message}");
        }
        let view = retry_query(|| client.get_node(member)).await?;
        if network.accepts_member_reports
            && !Rules::new(view.reported_rules).includes(SUPPORTED_RULES)
            && find_start_role(disk, is_standby, &view).await? == NodeRole::Active
        {
            match client.execute(&REPORT).await {
                Err(error @ ClientError::UnknownKey(_)) => return Err(error.into()),
                Err(error) => tracing::warn!(%member, %error, "cannot report the node's rules"),
                Ok(_) => {}
            }
        }
        tokio::time::sleep(ACTIVATION_POLL_INTERVAL).await;
    }
}

/// Reports the rules of a running node. The operator cannot activate newer rules than every member has
/// reported, or reinstate a member that lacks them.
pub async fn report_rules(context: &Context, genesis_rules: Rules) -> Result<(), MemberError> {
    let Context { client, member, .. } = context;
    while !genesis_rules.includes(SUPPORTED_RULES) {
        context.wait_until_acting().await;
        let reported_rules = retry_query(|| client.get_node(*member)).await?.reported_rules;
        if Rules::new(reported_rules).includes(SUPPORTED_RULES)
            || context.send_policy_command(REPORT, None).await?
        {
            break;
        }
        tokio::time::sleep(REPORT_RETRY_INTERVAL).await;
    }
    Ok(())
}
