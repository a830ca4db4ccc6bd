//! Submits trades as a back office does: as JSON, to the HTTP API of the member's node.

use std::{borrow::Cow, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use kairn_api::load_secret;
use kairn_member::ApiConfig;
use kairn_member_api::{
    ApiServer,
    types::{SubmissionStatus, U64},
};
use kairn_protocol::{MemberId, Side, TradeAck, TradeDate, TradeNumber, TradeRejection};
use kairn_scenario::ScheduledTrade;
use reqwest::{StatusCode, Url, header::CONTENT_TYPE};
use serde::{Deserialize, Serialize};

use crate::{RunPlan, ports::find_free_addresses};

/// How long the node waits for a request's acknowledgements. It is below the server's own timeout.
const ANSWER_TIMEOUT_MS: u64 = 300_000;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Shorter than the node keeps an idle connection, so that no request meets a closing one.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// The API names a rejection only by its message. No workload expects another than these.
const EXPECTED_REJECTIONS: [TradeRejection; 5] = [
    TradeRejection::ConflictingTerms,
    TradeRejection::Withdrawn,
    TradeRejection::NoAgreement,
    TradeRejection::AgreementLimitExceeded,
    TradeRejection::MemberSuspended,
];

#[derive(Serialize)]
struct Request<'a> {
    trades: Vec<RequestRow<'a>>,
}

/// A `TradeRequest` that allocates nothing.
#[derive(Serialize)]
struct RequestRow<'a> {
    trade_id: &'a str,
    trade_date: &'a str,
    buyer: &'a str,
    seller: &'a str,
    isin: &'a str,
    quantity: U64,
    amount: U64,
    #[serde(skip_serializing_if = "Option::is_none")]
    settlement_date: Option<&'a str>,
}

#[derive(Deserialize)]
struct Response<'a> {
    #[serde(borrow)]
    results: Vec<ResponseRow<'a>>,
}

#[derive(Debug, Deserialize)]
struct ResponseRow<'a> {
    #[serde(borrow)]
    trade_id: Cow<'a, str>,
    status: SubmissionStatus,
    batch_id: Option<u64>,
    trade_number: Option<U64>,
    reason: Option<String>,
}

/// Takes the first free loopback port from `first_port` on. The token is beside `data_directory`.
pub(super) fn build_api_config(first_port: u16, data_directory: &Path) -> Result<ApiConfig> {
    let listen_address = find_free_addresses(first_port, 1)?[0];
    Ok(ApiConfig {
        listen_address,
        token_file: data_directory.with_file_name("api-token"),
        tls: None,
    })
}

/// A client of one node's API, which runs until this is dropped.
pub(super) struct HttpSubmitter {
    client: reqwest::Client,
    url: Url,
    token: String,
    plan: Arc<RunPlan>,
    trade_date: String,
    /// The only optional term of a generated trade is this settlement date.
    next_date: String,
    _server: ApiServer,
}

impl HttpSubmitter {
    pub fn new(
        server: ApiServer,
        config: &ApiConfig,
        plan: Arc<RunPlan>,
        trade_date: TradeDate,
    ) -> Result<Self> {
        let builder = reqwest::Client::builder().no_proxy().pool_idle_timeout(POOL_IDLE_TIMEOUT);
        Ok(Self {
            // Plain HTTP needs no roots, and a machine may have none to load.
            client: builder.tls_certs_only([]).build()?,
            url: format!("{}/v1/trades?timeout_ms={ANSWER_TIMEOUT_MS}", config.format_url())
                .parse()?,
            token: load_secret(&config.token_file)?,
            plan,
            trade_date: trade_date.to_string(),
            next_date: TradeDate(trade_date.0 + 1).to_string(),
            _server: server,
        })
    }

    /// Repeats one request until it answers all `trades`. Returns the answers, and whether an earlier
    /// attempt may have submitted them.
    pub async fn submit_trades(&self, trades: &[ScheduledTrade]) -> Result<(Vec<TradeAck>, bool)> {
        let body = bytes::Bytes::from(self.encode_request(trades)?);
        let mut is_resubmission = false;
        loop {
            let request = self.client.post(self.url.clone()).bearer_auth(&self.token);
            let request = request.header(CONTENT_TYPE, "application/json").body(body.clone());
            let exchange = async {
                let response = request.send().await?;
                reqwest::Result::Ok((response.status(), response.bytes().await?))
            };
            match exchange.await {
                Ok((StatusCode::OK, body)) => match decode_acks(&body, trades)? {
                    Some(acks) => return Ok((acks, is_resubmission)),
                    None => is_resubmission = true,
                },
                // The outbox is full, and took nothing.
                Ok((StatusCode::TOO_MANY_REQUESTS, _)) => {}
                Ok((status, body)) if status.is_client_error() => {
                    bail!("the API answered {status}: {}", String::from_utf8_lossy(&body))
                }
                failure => {
                    tracing::warn!(url = %self.url, ?failure, "repeating a submission");
                    is_resubmission = true;
                }
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    fn encode_request(&self, trades: &[ScheduledTrade]) -> serde_json::Result<Vec<u8>> {
        let scenario = &self.plan.scenario;
        let get_bic = |member: MemberId| scenario.members[member.to_index()].bic.as_str();
        let rows = trades.iter().map(
            |ScheduledTrade { trade_id, submitter, terms, optional_terms, .. }| {
                let [own, other] = [*submitter, terms.counterparty].map(get_bic);
                let (buyer, seller) =
                    if terms.side == Side::Buy { (own, other) } else { (other, own) };
                RequestRow {
                    trade_id: trade_id.as_str(),
                    trade_date: &self.trade_date,
                    buyer,
                    seller,
                    isin: &scenario.isins[terms.instrument.to_index() - 1],
                    quantity: U64(terms.quantity),
                    amount: U64(terms.amount),
                    settlement_date: optional_terms.settlement_days.map(|_| &*self.next_date),
                }
            },
        );
        serde_json::to_vec(&Request { trades: rows.collect() })
    }
}

/// Returns `None` if one of `trades` has no answer yet.
fn decode_acks(body: &[u8], trades: &[ScheduledTrade]) -> Result<Option<Vec<TradeAck>>> {
    let Response { results } =
        serde_json::from_slice(body).context("cannot decode the API's answer")?;
    let (result_count, trade_count) = (results.len(), trades.len());
    ensure!(result_count == trade_count, "{trade_count} trades got {result_count} results");
    let decode_ack = |(result, trade): (&ResponseRow, &ScheduledTrade)| {
        let number = result.trade_number.map(|it| TradeNumber(it.0));
        let number = number.filter(|number| Some(number.batch_id().0) == result.batch_id);
        let is_reason = |rejection: &TradeRejection| Some(rejection.to_string()) == result.reason;
        let ack = match result.status {
            SubmissionStatus::Accepted => number.map(TradeAck::Accepted),
            SubmissionStatus::Duplicate => number.map(TradeAck::Duplicate),
            SubmissionStatus::Rejected => {
                EXPECTED_REJECTIONS.into_iter().find(is_reason).map(TradeAck::Rejected)
            }
            SubmissionStatus::Queued | SubmissionStatus::Unknown => return Ok(None),
        };
        let ack = ack.filter(|_| result.trade_id == trade.trade_id.as_str());
        ack.map(Some).with_context(|| format!("trade {} got {result:?}", trade.trade_id))
    };
    results.iter().zip(trades).map(decode_ack).collect()
}
