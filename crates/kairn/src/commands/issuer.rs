//! `kairn supply` and `kairn movements`: an issuer's assets, and each change of their supply.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use kairn_client::{Client, ClientError, Directory, DirectoryCache};
use kairn_member_api::types::{U64, U128};
use kairn_protocol::{
    Answer, HistoryEpoch, HistoryEpochId, LogIndex, Query, SupplyMovement, is_in_history,
};
use serde::Serialize;
use serde_json::json;
use tokio::time::Instant;

use crate::{
    output::{Output, format_optional, format_table},
    session::SessionArgs,
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, clap::Args)]
pub struct MovementsArgs {
    /// The last cursor of an earlier run, or of `kairn supply`. 0 starts at the genesis
    #[arg(long, default_value_t = 0, value_name = "CURSOR")]
    after: u128,
    /// Keep printing new movements until Ctrl-C
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    session: SessionArgs,
}

#[derive(Serialize)]
struct MovementLine {
    /// Unique among the issuer's movements, and the same in every read.
    id: String,
    kind: &'static str,
    member: String,
    asset: String,
    amount: U64,
    reference: Option<String>,
}

type MovementPage = (LogIndex, Vec<SupplyMovement>);

fn find_epoch(epochs: &[HistoryEpoch], log_index: LogIndex) -> HistoryEpochId {
    epochs.iter().rfind(|epoch| epoch.first_index <= log_index).copied().unwrap_or_default().id
}

/// The epoch is in the high 64 bits.
fn encode_cursor(epochs: &[HistoryEpoch], log_index: LogIndex) -> U128 {
    U128(u128::from(find_epoch(epochs, log_index).0) << 64 | u128::from(log_index))
}

pub fn show_supply(session: SessionArgs, output: Output) -> anyhow::Result<()> {
    crate::block_on(async {
        let client = session.create_client("central-bank")?;
        let epochs = client.get_network().await?.epochs;
        let Answer::Supply { log_index, supplies } = client.query(&Query::Supply).await? else {
            bail!("the replica answered another query");
        };
        let (directory, cursor) =
            (DirectoryCache::default().refresh(&client).await?, encode_cursor(&epochs, log_index));
        let rows = supplies
            .iter()
            .map(|it| [format_optional(directory.get_asset_name(it.asset)), it.amount.to_string()]);
        let items: Vec<_> = rows
            .clone()
            .map(|[asset, supply]| json!({ "asset": asset, "supply": supply }))
            .collect();
        output.print(&json!({ "assets": items, "cursor": cursor }), || {
            format!("{}cursor {cursor}", format_table(["asset", ">supply"], rows))
        })
    })
}

/// Prints each page as it arrives, so memory does not grow with the history.
pub fn list_movements(args: MovementsArgs, output: Output) -> anyhow::Result<()> {
    crate::block_on(async {
        let (client, cache) =
            (args.session.create_client("central-bank")?, DirectoryCache::default());
        let (mut cursor, start_index) = (U128(args.after), client.get_identity().await?.log_index);
        loop {
            let (epoch, after_index) =
                (HistoryEpochId((cursor.0 >> 64) as u64), cursor.0 as LogIndex);
            let epochs = client.get_network().await?.epochs;
            ensure!(
                is_in_history(&epochs, epoch, after_index) && args.after as LogIndex <= start_index,
                "cursor {cursor} is not in this network's history, which a restore may have replaced: read \
                 again from cursor 0, and reverse each movement whose id is no longer listed"
            );
            let (through_index, movements) = read_confirmed_page(&client, after_index).await?;
            if client.get_network().await?.epochs != epochs {
                continue;
            }
            let lines = describe_movements(&*cache.refresh(&client).await?, &epochs, &movements);
            cursor = encode_cursor(&epochs, through_index);
            let is_last = !args.follow && through_index >= start_index;
            if is_last || !lines.is_empty() {
                let page = json!({ "movements": lines, "next_cursor": cursor });
                if !output.try_print(&page, || format_page(&lines, cursor))? || is_last {
                    return Ok(());
                }
            }
            if through_index >= start_index {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    })
}

/// `client` names one replica. While that is unavailable, the read is repeated for `retry_duration`.
async fn read_page(
    client: &Client,
    after_index: LogIndex,
    retry_duration: Duration,
) -> anyhow::Result<MovementPage> {
    let start = Instant::now();
    loop {
        match client.query(&Query::Movements { after_index, max_index: LogIndex::MAX }).await {
            Ok(Answer::Movements { through_index, movements }) => {
                return Ok((through_index, movements));
            }
            Ok(_) => bail!("the replica answered another query"),
            Err(ClientError::Unavailable { .. }) if start.elapsed() < retry_duration => {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            Err(error) => return Err(error.into()),
        }
    }
}

/// Returns the pages of the first two replicas that answer, or twice that of the only replica.
async fn read_two_pages(
    client: &Client,
    after_index: LogIndex,
    retry_duration: Duration,
) -> anyhow::Result<[MovementPage; 2]> {
    let replicas = client.list_replicas();
    let reads = replicas.iter().map(|replica| async move {
        read_page(&client.with_replica(replica.id), after_index, retry_duration).await
    });
    let (mut reads, mut first, mut errors) = (FuturesUnordered::from_iter(reads), None, Vec::new());
    while let Some(result) = reads.next().await {
        match (result, first.take()) {
            (Ok(page), Some(first)) => return Ok([first, page]),
            (Ok(page), None) if replicas.len() == 1 => return Ok([page.clone(), page]),
            (Ok(page), None) => first = Some(page),
            (Err(error), page) => {
                first = page;
                errors.push(error);
            }
        }
    }
    // A refusal names the cause, and a replica that is down does not.
    let is_unavailable = |error: &anyhow::Error| {
        matches!(error.downcast_ref(), Some(ClientError::Unavailable { .. }))
    };
    let error = errors.into_iter().min_by_key(is_unavailable).context("there is no replica")?;
    Err(if first.is_some() { error.context("only one replica answers") } else { error })
}

/// An issuer pays against a redemption, so two replicas must give the same page.
pub async fn read_confirmed_page(
    client: &Client,
    after_index: LogIndex,
) -> anyhow::Result<MovementPage> {
    // The known replicas go first, so that one replica's directory cannot exclude others that answer.
    let pages = match client.list_replicas().len() {
        1 => None,
        _ => read_two_pages(client, after_index, Duration::ZERO).await.ok(),
    };
    let [(first_index, mut first), (second_index, mut second)] = match pages {
        Some(pages) => pages,
        None => {
            // This updates the replica set, which the network file may be older or newer than.
            client.get_directory(u32::MAX, u32::MAX).await?;
            read_two_pages(client, after_index, client.timeout()).await?
        }
    };
    let through_index = first_index.min(second_index);
    for movements in [&mut first, &mut second] {
        movements.retain(|movement| movement.log_index <= through_index);
    }
    ensure!(first == second, "two replicas give different movements after log index {after_index}");
    Ok((through_index, first))
}

fn describe_movements(
    directory: &Directory,
    epochs: &[HistoryEpoch],
    movements: &[SupplyMovement],
) -> Vec<MovementLine> {
    let entries = movements.chunk_by(|left, right| left.log_index == right.log_index);
    let lines =
        entries.flat_map(|entry| entry.iter().enumerate()).map(|(index, it)| MovementLine {
            id: format!("{}-{}-{index}", find_epoch(epochs, it.log_index), it.log_index),
            kind: if it.is_deposit { "deposit" } else { "redemption" },
            member: format_optional(directory.get_bic(it.member)),
            asset: format_optional(directory.get_asset_name(it.asset)),
            amount: U64(it.amount),
            reference: it.reference.clone(),
        });
    lines.collect()
}

fn format_page(lines: &[MovementLine], cursor: U128) -> String {
    let lines = lines.iter().map(|MovementLine { id, kind, member, asset, amount, reference }| {
        format!("{id} {kind} {member} {amount} {asset} {}\n", format_optional(reference.as_ref()))
    });
    format!("{}cursor {cursor}", lines.collect::<String>())
}
