//! The close-out of a default, and the removal of a member.

use std::time::Duration;

use anyhow::{Context, ensure};
use kairn_client::{Client, DirectoryCache};
use kairn_protocol::{Capability, Command, MemberId};
use serde_json::json;

use super::rules::require_capability;
use crate::{exit::DefiniteFailure, names::resolve_member, output::Output};

const REMOVAL_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

async fn find_member(client: &Client, bic: &str) -> anyhow::Result<MemberId> {
    require_capability(client, Capability::AssetServicing).await?;
    resolve_member(&*DirectoryCache::default().refresh(client).await?, bic)
}

pub async fn declare_default(client: &Client, bic: &str, output: Output) -> anyhow::Result<()> {
    client.execute(&Command::DeclareDefault { member: find_member(client, bic).await? }).await?;
    output.print(&json!({ "bic": bic, "is_in_default": true }), || {
        format!(
            "{bic} is in default: it is suspended, and cannot withdraw. Each counterparty can now \
             run `kairn cancel --counterparty {bic}` alone"
        )
    })
}

/// A repetition waits for the earlier request.
pub async fn remove_member(client: &Client, bic: &str, output: Output) -> anyhow::Result<()> {
    let member = find_member(client, bic).await?;
    let standings = client.get_standings().await?;
    if !standings.removed.contains(&member) && !standings.pending_removals.contains_key(&member) {
        let is_suspended =
            client.get_directory(u32::MAX, u32::MAX).await?.suspended_members.contains(&member);
        ensure!(is_suspended, "{bic} is not suspended; run `kairn operator suspend {bic}` first");
        client.execute(&Command::RemoveMember { member }).await?;
    }
    let wait_for_decision = async {
        loop {
            let standings = client.get_standings().await?;
            if !standings.pending_removals.contains_key(&member) {
                return anyhow::Ok(standings.removed.contains(&member));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let result = tokio::time::timeout(REMOVAL_TIMEOUT, wait_for_decision).await.ok();
    ensure!(
        result.with_context(|| format!(
            "the next batch that settles decides the removal of {bic}"
        ))??,
        DefiniteFailure(format!(
            "{bic} was not removed: it has a balance or a pending trade, or was reinstated"
        ))
    );
    output.print(&json!({ "bic": bic, "is_removed": true }), || {
        format!("{bic} is removed, and its keys are revoked")
    })
}
