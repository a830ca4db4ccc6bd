//! Reports the rules that this build implements, and waits until the network has those that it needs.

use std::{sync::Arc, time::Duration};

use kairn_client::{Client, ClientError};
use kairn_protocol::{Capability, Command, MemberId, Rules};
use parking_lot::Mutex;

use crate::{
    MemberError, context::Context, continuity::retry_query, disk::Disk, role::find_start_role,
    role_state::NodeRole,
};

/// The newest rules whose events the books can follow.
const SUPPORTED_RULES: Rules = Capability::EligibleTrades.first_rules();
const _: () = assert!(SUPPORTED_RULES.includes(Rules::NEWEST));
/// The oldest rules under which the node runs. It has no code to send commands under earlier ones.
const REQUIRED_RULES: Rules = Capability::OrderedStreams.first_rules();
/// The rules from which the ledger activates [`REQUIRED_RULES`].
const PREVIOUS_RULES: Rules = Capability::RowQuotas.first_rules();
const REPORT: Command = Command::ReportRules { version: SUPPORTED_RULES.version() };
const ACTIVATION_POLL_INTERVAL: Duration = Duration::from_millis(500);
const ROW_POLL_INTERVAL: Duration = Duration::from_millis(50);
const REPORT_RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Why a starting node waits for an activation, if it does. The API gives it to each request.
pub type ActivationProblem = Mutex<Option<String>>;

/// Waits until [`REQUIRED_RULES`] are active, and returns whether it had to. It changes no file, so release 0.6.0
/// can still run on the directory.
///
/// A network that was restored from before [`PREVIOUS_RULES`] activates those first, for which it needs the report
/// of a node that would start as the active one.
pub(crate) async fn wait_for_required_rules(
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
        let has_previous_rules = Rules::new(network.rules_version).includes(PREVIOUS_RULES);
        let next_rules = if has_previous_rules { SUPPORTED_RULES } else { PREVIOUS_RULES };
        let message = format!(
            "the member node needs rules {REQUIRED_RULES}, and the network has rules {}; it waits \
             until the operator runs `kairn operator activate-rules {next_rules}`",
            network.rules_version
        );
        if problem.lock().replace(message.clone()).as_ref() != Some(&message) {
            tracing::warn!(%member, "{message}");
        }
        let view = retry_query(|| client.get_node(member)).await?;
        if next_rules == PREVIOUS_RULES
            && network.accepts_member_reports
            && !Rules::new(view.reported_rules).includes(PREVIOUS_RULES)
            && find_start_role(disk, is_standby, &view).await? == NodeRole::Active
        {
            match client.execute(&Command::ReportRules { version: PREVIOUS_RULES.version() }).await
            {
                Err(error @ ClientError::UnknownKey(_)) => return Err(error.into()),
                Err(error) => tracing::warn!(%member, %error, "cannot report the node's rules"),
                Ok(_) => {}
            }
        }
        tokio::time::sleep(ACTIVATION_POLL_INTERVAL).await;
    }
}

/// Reports the node's rules. After an activation, none of the member's trades settles until then, so the report
/// follows the rows that the node has recovered, which may dispute a trade.
pub(crate) async fn report_rules(
    context: &Context,
    genesis_rules: Rules,
) -> Result<(), MemberError> {
    let Context { client, member, .. } = context;
    let end_serial = context.outbox.read(|outbox| outbox.get_next_serial());
    while !genesis_rules.includes(SUPPORTED_RULES) {
        context.wait_until_acting().await;
        let reported_rules = retry_query(|| client.get_node(*member)).await?.reported_rules;
        // A report from before the activation does not count.
        let is_available = context.books.read().await.is_available(*member) != Some(false);
        if is_available && Rules::new(reported_rules).includes(SUPPORTED_RULES) {
            break;
        }
        while context.outbox.read(|outbox| outbox.has_unchecked_rows(end_serial)) {
            tokio::time::sleep(ROW_POLL_INTERVAL).await;
        }
        if context.send_policy_command(REPORT, None).await? {
            break;
        }
        tokio::time::sleep(REPORT_RETRY_INTERVAL).await;
    }
    Ok(())
}
