//! The members' defaults, for the page. It is not a stable interface.

use std::sync::Arc;

use axum::{Json, extract::State};
use kairn_ledger::DefaultRecord;
use kairn_protocol::MemberId;
use serde::Serialize;

use super::{Console, ConsoleError};

#[derive(Serialize)]
pub(super) struct DefaultView {
    member_id: MemberId,
    bic: Option<String>,
    #[serde(flatten)]
    record: DefaultRecord,
}

pub(super) async fn list_defaults(
    State(console): State<Arc<Console>>,
) -> Result<Json<Vec<DefaultView>>, ConsoleError> {
    let read_defaults = move || {
        let node = console.get_node()?;
        let (defaults, directory) = (node.settlement.lock().list_defaults(), node.get_directory());
        let views = defaults.into_iter().map(|(member_id, record)| DefaultView {
            member_id,
            bic: directory.get_bic(member_id).map(str::to_owned),
            record,
        });
        Ok(Json(views.collect()))
    };
    tokio::task::spawn_blocking(read_defaults).await.expect("the read does not panic")
}
