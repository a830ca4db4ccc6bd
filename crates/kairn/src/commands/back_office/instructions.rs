//! Commands that change a member's caps and balances.

use anyhow::ensure;
use kairn_member_api::{
    ApiClient,
    types::{CommandRequest, CommandResult, U64},
};
use kairn_platform::Environment;

use crate::{
    exit::{UsageError, WRITES},
    names::parse_amount,
    output::Output,
};

#[derive(Debug, clap::Args)]
pub struct IdempotencyArgs {
    /// Any unique text. A command that is repeated with the same one applies once. With --json,
    /// a withdrawal and a standing cap require it [default: random, and printed on standard error]
    #[arg(long, value_name = "TEXT")]
    idempotency_key: Option<String>,
}

#[derive(Debug, clap::Args)]
pub struct AssetArgs {
    /// The currency code or an ISIN
    asset: String,
    #[command(flatten)]
    idempotency: IdempotencyArgs,
}

#[derive(Debug, clap::Args)]
pub struct AssetAmountArgs {
    #[command(flatten)]
    target: AssetArgs,
    /// In minor units
    #[arg(value_parser = parse_amount)]
    amount: u64,
}

#[derive(Debug, clap::Args)]
pub struct AuthoriseArgs {
    #[command(flatten)]
    cap: AssetAmountArgs,
    /// Answer this batch's funding call with a cash cap and all its deliveries, instead of raising
    /// a standing cap
    #[arg(long, value_name = "BATCH_ID")]
    batch: Option<u64>,
}

impl IdempotencyArgs {
    pub async fn execute_command(
        self,
        client: &ApiClient,
        request: &CommandRequest,
        output: Output,
    ) -> anyhow::Result<CommandResult> {
        // With --json nothing is printed before the result, so SIGKILL would lose a generated key.
        let is_cumulative =
            matches!(request, CommandRequest::Withdraw { .. } | CommandRequest::Authorise { .. });
        ensure!(
            self.idempotency_key.is_some() || !(is_cumulative && output.is_json),
            UsageError(
                "with --json, pass --idempotency-key TEXT, so that a repeat of this command \
                 applies once"
            )
        );
        let key = self.idempotency_key.unwrap_or_else(|| generate_key(output));
        WRITES.set_repeat_option(format!("--idempotency-key {key}"));
        Ok(client.execute_command(request, &key).await?)
    }
}

pub(super) fn create_random_key() -> String {
    format!("cli-{:016x}", Environment::from_system().generate_u64())
}

/// Prints the key before its request is sent, because a process that gets SIGKILL cannot print it.
fn generate_key(output: Output) -> String {
    let key = create_random_key();
    output.print_notice(&format!("new request (to repeat it safely, add --idempotency-key {key})"));
    key
}

pub async fn authorise_debit(
    client: &ApiClient,
    AuthoriseArgs { cap, batch }: AuthoriseArgs,
    output: Output,
) -> anyhow::Result<()> {
    let AssetAmountArgs { target: AssetArgs { asset, idempotency }, amount } = cap;
    let (text, request) = match batch {
        Some(batch_id) => {
            let currency = client.get_status().await?.currency;
            ensure!(asset == currency, "with --batch, the asset must be {currency}");
            let text = format!("batch {batch_id} may debit up to {amount} {asset}");
            (text, CommandRequest::AuthoriseBatch { batch_id, cash_cap: U64(amount) })
        }
        None => {
            let text = format!("raised the standing cap on {asset} by {amount}");
            (text, CommandRequest::Authorise { asset, amount: U64(amount) })
        }
    };
    output.print(&idempotency.execute_command(client, &request, output).await?, || text)
}

pub async fn revoke_cap(client: &ApiClient, args: AssetArgs, output: Output) -> anyhow::Result<()> {
    let request = CommandRequest::Revoke { asset: args.asset.clone() };
    let result = args.idempotency.execute_command(client, &request, output).await?;
    let amount = result.revoked_amount.map_or(0, |amount| amount.0);
    output.print(&result, || format!("revoked {amount} of the standing cap on {}", args.asset))
}

pub async fn withdraw_asset(
    client: &ApiClient,
    AssetAmountArgs { target, amount }: AssetAmountArgs,
    output: Output,
) -> anyhow::Result<()> {
    let request = CommandRequest::Withdraw { asset: target.asset.clone(), amount: U64(amount) };
    let result = target.idempotency.execute_command(client, &request, output).await?;
    let asset = target.asset;
    let warning = result.projected_shortfall.map(|shortfall| {
        format!("WARNING: the pending trades now have a projected shortfall of {shortfall} {asset}")
    });
    output.print(&result, || format!("withdrew {amount} {asset}\n{}", warning.unwrap_or_default()))
}

pub async fn rotate_key(client: &ApiClient, output: Output) -> anyhow::Result<()> {
    let rotation = client.rotate_key().await?;
    output.print(&rotation, || format!("the node's key is now {}", rotation.public_key))
}
