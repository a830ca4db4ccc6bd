//! `kairn promote` and `kairn queued`: the takeover by another node of the member.

use kairn_member_api::{ApiClient, format_trade_file};

use crate::output::Output;

#[derive(Debug, clap::Args)]
pub struct PromoteArgs {
    /// It has no effect: a queued trade never holds one that was released after it
    #[arg(long = "hold-released", hide = true)]
    _hold_released: bool,
}

pub async fn promote_node(
    client: &ApiClient,
    _: PromoteArgs,
    output: Output,
) -> anyhow::Result<()> {
    let promotion = client.promote_node().await?;
    output.print(&promotion, || {
        format!(
            "this node is active, in node epoch {}\n\
             Repeat here what the former node left unanswered; `kairn queued` lists its trades.",
            promotion.node_epoch
        )
    })
}

pub async fn list_queued(client: &ApiClient, output: Output) -> anyhow::Result<()> {
    let page = client.list_queued().await?;
    let text = String::from_utf8(format_trade_file(&page))?;
    output.print(&page, || text)
}
