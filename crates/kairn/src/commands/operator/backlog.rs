//! `kairn operator backlog`: the rolled trades by member.

use anyhow::bail;
use kairn_client::{Client, DirectoryCache};
use kairn_protocol::{Answer, Query};
use serde::Serialize;

use crate::output::{Output, format_flag, format_optional, format_table};

#[derive(Serialize)]
struct BacklogLine {
    bic: String,
    trade_count: u64,
    value: String,
    is_suspended: bool,
}

pub async fn show_backlog(client: &Client, output: Output) -> anyhow::Result<()> {
    let Answer::Backlog(backlogs) = client.query(&Query::Backlog).await? else {
        bail!("the replica answered another query");
    };
    let directory = DirectoryCache::default().refresh(client).await?;
    let lines = Vec::from_iter(backlogs.iter().map(|it| BacklogLine {
        bic: format_optional(directory.get_bic(it.member)),
        trade_count: it.trade_count,
        value: it.value.to_string(),
        is_suspended: directory.is_suspended(it.member),
    }));
    let rows = lines.iter().map(|it| {
        [it.bic.clone(), it.trade_count.to_string(), it.value.clone(), format_flag(it.is_suspended)]
    });
    output.print(&lines, || format_table(["member", ">rolled trades", ">value", "suspended"], rows))
}
