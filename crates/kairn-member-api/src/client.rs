//! A typed client of the back-office API.

use std::{
    collections::VecDeque,
    error::Error,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    time::Duration,
};

use kairn_api::load_secret;
use kairn_client::WriteObserver;
use kairn_http::{CertificateTrust, create_client_tls_config};
use kairn_member::MemberConfig;
use kairn_protocol::RecordPoint;
use reqwest::{Method, RequestBuilder, Response, Url, redirect::Policy};
use serde::{Serialize, de::DeserializeOwned};
use tokio_util::task::AbortOnDropHandle;

use super::{
    commands::IDEMPOTENCY_KEY_HEADER,
    error::STALE_TOKEN_CODE,
    instructions::MAX_LISTED_TRADES,
    order_token::{ORDER_TOKEN_HEADER, OrderTokenResponse},
    submission::FIRST_TOKEN_HEADER,
    types::*,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer than the node waits for the network or for events.
const READ_TIMEOUT: Duration = Duration::from_secs(120);
/// Shorter than the node keeps an idle connection, so that no request meets a closing one.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const TRADES_PER_REQUEST: usize = 50_000;
const MAX_OPEN_SUBMISSIONS: usize = 4;
/// How often a submission is repeated, once a second, while the outbox is full.
const MAX_OUTBOX_RETRIES: usize = 15;
/// How often a submission is repeated with a new order token.
const MAX_TOKEN_RETRIES: usize = 15;

#[derive(Debug, thiserror::Error)]
pub enum ApiClientError {
    #[error("{0}")]
    Configuration(String),
    /// The request may or may not have taken effect.
    #[error("no answer from the member node: {0}")]
    Transport(String),
    #[error("{message}")]
    Response { status: u16, code: String, message: String },
}

impl From<reqwest::Error> for ApiClientError {
    fn from(error: reqwest::Error) -> Self {
        let causes = std::iter::successors(Some(&error as &dyn Error), |&error| error.source());
        Self::Transport(causes.map(ToString::to_string).collect::<Vec<_>>().join(": "))
    }
}

fn create_configuration_error(cause: impl ToString) -> ApiClientError {
    ApiClientError::Configuration(cause.to_string())
}

#[derive(Clone)]
pub struct ApiClient {
    http: reqwest::Client,
    base_url: Url,
    token: String,
    write_observer: &'static dyn WriteObserver,
}

impl ApiClient {
    /// `certificate_pem`, if present, replaces the system's trusted certificates.
    pub fn new(
        base_url: &str,
        token: &str,
        certificate_pem: Option<&[u8]>,
    ) -> Result<Self, ApiClientError> {
        Self::create(base_url, token, certificate_pem, CertificateTrust::Roots)
    }

    /// Returns a client of the node that runs on this machine with `config`.
    pub fn from_config(config: &MemberConfig) -> Result<Self, ApiClientError> {
        let api = config.api.as_ref();
        let api = api.ok_or_else(|| {
            create_configuration_error("the member's configuration has no [api] section")
        })?;
        let token = load_secret(&api.token_file).map_err(|error| {
            create_configuration_error(format!(
                "{error} (the member node creates this file when it starts)"
            ))
        })?;
        let mut address = api.listen_address;
        if address.ip().is_unspecified() {
            address.set_ip(if address.is_ipv4() {
                Ipv4Addr::LOCALHOST.into()
            } else {
                Ipv6Addr::LOCALHOST.into()
            });
        }
        let Some(tls) = &api.tls else {
            return Self::new(&format!("http://{address}"), &token, None);
        };
        let certificate = std::fs::read(&tls.certificate_file).map_err(|error| {
            create_configuration_error(format!("{}: {error}", tls.certificate_file.display()))
        })?;
        Self::create(
            &format!("https://{address}"),
            &token,
            Some(&certificate),
            CertificateTrust::Pinned,
        )
    }

    /// Returns a client that reports each of its writes.
    pub fn with_write_observer(self, write_observer: &'static dyn WriteObserver) -> Self {
        Self { write_observer, ..self }
    }

    fn create(
        base_url: &str,
        token: &str,
        certificate_pem: Option<&[u8]>,
        trust: CertificateTrust,
    ) -> Result<Self, ApiClientError> {
        let base_url = Url::parse(base_url)
            .map_err(|error| create_configuration_error(format!("{base_url:?}: {error}")))?;
        let host = base_url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        let is_loopback =
            host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback());
        if base_url.scheme() != "https" && !is_loopback {
            return Err(create_configuration_error(format!(
                "{base_url} would expose the token; use https"
            )));
        }
        let mut builder = reqwest::Client::builder()
            .no_proxy()
            .redirect(Policy::none())
            .connect_timeout(CONNECT_TIMEOUT)
            .pool_idle_timeout(POOL_IDLE_TIMEOUT)
            .read_timeout(READ_TIMEOUT);
        if let Some(pem) = certificate_pem {
            let config = create_client_tls_config(pem, trust);
            builder =
                builder.tls_backend_preconfigured(config.map_err(create_configuration_error)?);
        } else if base_url.scheme() != "https" {
            // Plain HTTP needs no roots, and a machine may have none to load.
            builder = builder.tls_certs_only([]);
        }
        let http = builder.build().map_err(create_configuration_error)?;
        Ok(Self { http, base_url, token: token.trim().to_owned(), write_observer: &() })
    }

    fn create_request(&self, method: Method, path: &[&str]) -> RequestBuilder {
        let mut url = self.base_url.clone();
        if let Ok(mut segments) = url.path_segments_mut() {
            segments.pop_if_empty().push("v1").extend(path);
        }
        self.http.request(method, url).bearer_auth(&self.token)
    }

    async fn get<T: DeserializeOwned>(
        &self,
        path: &[&str],
        query: &impl Serialize,
    ) -> Result<T, ApiClientError> {
        Ok(send_request(self.create_request(Method::GET, path).query(query)).await?.json().await?)
    }

    /// Every request that can change something goes through this.
    async fn send_write(&self, request: RequestBuilder) -> Result<Response, ApiClientError> {
        self.write_observer.record_send();
        let result = request.send().await;
        let is_rejected = match &result {
            Ok(response) => response.status().is_client_error(),
            Err(error) => error.is_connect() || error.is_builder(),
        };
        if is_rejected {
            self.write_observer.record_rejection();
        }
        check_response(result?).await
    }

    async fn fetch_order_token(&self, is_for_promotion: bool) -> Result<String, ApiClientError> {
        let query = [("is_for_promotion", is_for_promotion.then_some(true))];
        let OrderTokenResponse { order_token } = self.get(&["order-token"], &query).await?;
        Ok(order_token)
    }

    /// Sends a write that overrides no later one. It fetches `order_token` if that is absent.
    async fn send_ordered_write(
        &self,
        request: &RequestBuilder,
        order_token: &mut Option<String>,
    ) -> Result<Response, ApiClientError> {
        let token = match order_token {
            Some(token) => token,
            None => order_token.insert(self.fetch_order_token(false).await?),
        };
        let copy = request
            .try_clone()
            .ok_or_else(|| create_configuration_error("a header of the request is invalid"))?;
        self.send_write(copy.header(ORDER_TOKEN_HEADER, &*token)).await
    }

    /// Only a submission replaces a stale token. Another write would then override a later one.
    async fn send_submission(
        self,
        mut request: RequestBuilder,
    ) -> Result<Response, ApiClientError> {
        let mut order_token = None;
        let (mut retry_count, mut token_retry_count) = (0, 0);
        loop {
            match self.send_ordered_write(&request, &mut order_token).await {
                Err(ApiClientError::Response { code, .. })
                    if code == STALE_TOKEN_CODE && token_retry_count < MAX_TOKEN_RETRIES =>
                {
                    if let Some(first_token) = order_token.take().filter(|_| token_retry_count == 0)
                    {
                        request = request.header(FIRST_TOKEN_HEADER, first_token);
                    }
                    token_retry_count += 1;
                }
                Err(ApiClientError::Response { status: 429, .. })
                    if retry_count < MAX_OUTBOX_RETRIES =>
                {
                    retry_count += 1;
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
                result => return result,
            }
        }
    }

    pub async fn get_status(&self) -> Result<NodeStatus, ApiClientError> {
        self.get(&["status"], &()).await
    }

    /// Returns one result per trade, in order. After an error, submitting all of them again is
    /// safe.
    pub async fn submit_trades(
        &self,
        trades: &[TradeRequest],
    ) -> Result<Vec<TradeResult>, ApiClientError> {
        self.submit_trades_with_flag(trades, None).await
    }

    /// Like [`Self::submit_trades`]. `holds_conflicts` overrides the node's setting. Each of
    /// `trades` has the JSON form of a [`TradeRequest`].
    pub async fn submit_trades_with_flag<T: Serialize>(
        &self,
        trades: &[T],
        holds_conflicts: Option<bool>,
    ) -> Result<Vec<TradeResult>, ApiClientError> {
        #[derive(Serialize)]
        struct Body<'a, T> {
            trades: &'a [T],
        }
        let mut requests = (trades.chunks(TRADES_PER_REQUEST)).map(|trades| {
            self.create_request(Method::POST, &["trades"])
                .query(&[("holds_conflicts", holds_conflicts)])
                .json(&Body { trades })
        });
        let (mut results, mut responses) = (Vec::with_capacity(trades.len()), VecDeque::new());
        // The node sends a response's header once the trades have their place in its outbox. Sending the
        // next request only then keeps the order, which decides between rows with the same id.
        let mut next_request = requests.next();
        while let Some(request) = next_request {
            let response = spawn_task(self.clone().send_submission(request));
            next_request = requests.next();
            let response = response.await?;
            responses.push_back(spawn_task(async { Ok(response.json::<SubmitResponse>().await?) }));
            let kept_count = if next_request.is_some() { MAX_OPEN_SUBMISSIONS - 1 } else { 0 };
            for response in responses.drain(..responses.len().saturating_sub(kept_count)) {
                results.extend(response.await?.results);
            }
        }
        if results.len() != trades.len() {
            let cause = format!("got {} results for {} trades", results.len(), trades.len());
            return Err(ApiClientError::Transport(cause));
        }
        Ok(results)
    }

    pub async fn get_trade(
        &self,
        trade_id: &str,
        trade_date: Option<&str>,
    ) -> Result<TradeDetails, ApiClientError> {
        self.get(&["trade"], &[("trade_id", Some(trade_id)), ("trade_date", trade_date)]).await
    }

    pub async fn list_members(&self) -> Result<Vec<String>, ApiClientError> {
        self.get(&["members"], &()).await
    }

    pub async fn list_holders(
        &self,
        isin: &str,
        batch: RecordPoint,
    ) -> Result<Holders, ApiClientError> {
        let record = match batch {
            RecordPoint::Latest => ("batch", None),
            RecordPoint::Id(batch_id) => ("batch", Some(batch_id.to_string())),
            RecordPoint::LastOfDate(date) => ("date", Some(date.to_string())),
        };
        self.get(&["holders"], &[("isin", Some(isin.to_owned())), record]).await
    }

    pub async fn list_fails(
        &self,
        after: Option<u64>,
        limit: usize,
    ) -> Result<FailPage, ApiClientError> {
        self.get(&["fails"], &[("after", after), ("limit", Some(limit as u64))]).await
    }

    pub async fn list_pending(
        &self,
        after: Option<u64>,
        limit: usize,
    ) -> Result<PendingPage, ApiClientError> {
        self.get(&["pending"], &[("after", after), ("limit", Some(limit as u64))]).await
    }

    pub async fn get_balances(&self) -> Result<Balances, ApiClientError> {
        self.get(&["balances"], &()).await
    }

    pub async fn get_projection(&self, limit: Option<usize>) -> Result<Projection, ApiClientError> {
        self.get(&["projection"], &[("limit", limit)]).await
    }

    pub async fn list_funding_calls(&self) -> Result<Vec<FundingCallView>, ApiClientError> {
        self.get(&["funding-calls"], &()).await
    }

    pub async fn list_agreements(&self) -> Result<Vec<AgreementView>, ApiClientError> {
        self.get(&["agreements"], &()).await
    }

    pub async fn get_default_agreement(&self) -> Result<DefaultAgreement, ApiClientError> {
        self.get(&["default-agreement"], &()).await
    }

    /// After a `Transport` error or the code `outcome_unknown`, repeat it with the same key.
    pub async fn execute_command(
        &self,
        command: &CommandRequest,
        idempotency_key: &str,
    ) -> Result<CommandResult, ApiClientError> {
        let request = self.create_request(Method::POST, &["commands"]).json(command);
        let request = request.header(IDEMPOTENCY_KEY_HEADER, idempotency_key);
        Ok(self.send_ordered_write(&request, &mut None).await?.json().await?)
    }

    /// Sends a long list of trades in several requests. After an error, repeat the call.
    pub async fn instruct_trades(
        &self,
        mut request: InstructionRequest,
    ) -> Result<InstructionReport, ApiClientError> {
        let (mut total, mut order_token) = (InstructionReport::default(), None);
        loop {
            let remaining =
                request.trades.as_mut().map(|it| it.split_off(it.len().min(MAX_LISTED_TRADES)));
            let write = self.create_request(Method::POST, &["instructions"]).json(&request);
            let report: InstructionReport =
                self.send_ordered_write(&write, &mut order_token).await?.json().await?;
            total.applied_count += report.applied_count;
            total.cancelled_count += report.cancelled_count;
            total.withdrawn_count += report.withdrawn_count;
            total.failed_count += report.failed_count;
            total.failures.extend(report.failures);
            request.trades = remaining.filter(|trades| !trades.is_empty());
            if request.trades.is_none() {
                return Ok(total);
            }
        }
    }

    pub async fn set_funding_enabled(&self, is_enabled: bool) -> Result<(), ApiClientError> {
        let request = self.create_request(Method::PUT, &["funding"]);
        self.send_ordered_write(&request.json(&FundingSetting { is_enabled }), &mut None)
            .await
            .map(drop)
    }

    pub async fn rotate_key(&self) -> Result<KeyRotation, ApiClientError> {
        let request = self.create_request(Method::POST, &["key-rotation"]);
        Ok(self.send_ordered_write(&request, &mut None).await?.json().await?)
    }

    pub async fn promote_node(&self) -> Result<Promotion, ApiClientError> {
        let request = self.create_request(Method::POST, &["promotion"]);
        let mut order_token = Some(self.fetch_order_token(true).await?);
        Ok(self.send_ordered_write(&request, &mut order_token).await?.json().await?)
    }

    pub async fn list_queued(&self) -> Result<QueuedPage, ApiClientError> {
        self.get(&["queued"], &()).await
    }

    /// Returns the network's currency, also while the node starts during an outage.
    pub async fn get_currency(&self) -> Result<String, ApiClientError> {
        self.get(&["queued"], &[("limit", 0)]).await.map(|page: QueuedPage| page.currency)
    }

    pub async fn list_events(
        &self,
        after: u128,
        wait_ms: u64,
    ) -> Result<EventPage, ApiClientError> {
        self.get(&["events"], &(("after", U128(after)), ("wait_ms", wait_ms))).await
    }

    pub async fn get_statement(&self, date: &str) -> Result<DailyStatement, ApiClientError> {
        self.get_statement_range(date, None, None).await
    }

    /// Copies the statement to `output` as it arrives. `format` is `json` or `csv`.
    pub async fn download_statement(
        &self,
        date: &str,
        format: &str,
        (first_batch, last_batch): (Option<u64>, Option<u64>),
        output: &mut impl std::io::Write,
    ) -> anyhow::Result<()> {
        let query = (("first_batch", first_batch), ("last_batch", last_batch), ("format", format));
        let mut response =
            send_request(self.create_request(Method::GET, &["statements", date]).query(&query))
                .await?;
        while let Some(chunk) = response.chunk().await.map_err(ApiClientError::from)? {
            output.write_all(&chunk)?;
        }
        Ok(output.flush()?)
    }

    /// Returns a part of a date.
    pub async fn get_statement_range(
        &self,
        date: &str,
        first_batch: Option<u64>,
        last_batch: Option<u64>,
    ) -> Result<DailyStatement, ApiClientError> {
        self.get(&["statements", date], &[("first_batch", first_batch), ("last_batch", last_batch)])
            .await
    }

    pub async fn get_statement_csv(
        &self,
        date: &str,
        first_batch: Option<u64>,
        last_batch: Option<u64>,
    ) -> Result<String, ApiClientError> {
        let range = [("first_batch", first_batch), ("last_batch", last_batch)];
        let request = self.create_request(Method::GET, &["statements", date]).query(&range);
        Ok(send_request(request.query(&[("format", "csv")])).await?.text().await?)
    }
}

fn spawn_task<T: Send + 'static>(
    task: impl Future<Output = Result<T, ApiClientError>> + Send + 'static,
) -> impl Future<Output = Result<T, ApiClientError>> {
    let task = AbortOnDropHandle::new(tokio::spawn(task));
    async { task.await.map_err(|error| ApiClientError::Transport(error.to_string()))? }
}

async fn send_request(request: RequestBuilder) -> Result<Response, ApiClientError> {
    check_response(request.send().await?).await
}

async fn check_response(response: Response) -> Result<Response, ApiClientError> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let ErrorBody { code, message, .. } = response.json().await.unwrap_or_else(|_| ErrorBody {
        code: "http".to_owned(),
        message: format!("the server answered {status}"),
        resume: None,
    });
    Err(ApiClientError::Response { status: status.as_u16(), code, message })
}
