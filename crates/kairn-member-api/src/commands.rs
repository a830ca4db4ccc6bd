//! Requests that change the member's account or its node.

use std::{sync::Arc, time::Duration};

use axum::{Extension, Json, extract::State, http::HeaderMap};
use kairn_member::{
    Books, MemberError, MemberNode,
    context::Progress,
    funding::block_trusted_trades,
    request_order::{Change, RequestStart, TradeSubject},
};
use kairn_protocol::{
    AssetAmount, AssetId, BatchAuthorisation, BatchId, Command, Digest, Instruction, NodeEpoch,
    Receipt, Rejection, RequestKey, TradeId, encode,
};
use tokio::{
    sync::oneshot,
    time::{Instant, timeout, timeout_at},
};

use super::{
    agreements::resolve_agreements,
    error::{ApiError, ApiResult, JsonBody},
    freshness::{CATCH_UP_TIMEOUT, wait_for_own_commands, wait_while_running},
    id_holds::ID_SKIPPED,
    names::Names,
    projection::find_shortfall,
    queued_conflicts::{CONFLICT_QUEUED, wait_for_queued_conflicts},
    queued_trades::{QueuedTrades, SelectedTrade},
    recovery::{check_withdrawal, is_recovering},
    state::{ApiState, NETWORK_TIMEOUT},
    trade_references::find_unaccepted_trade,
    trades::{find_trade, find_trade_to_instruct},
    types::{CommandRequest, CommandResult, FundingSetting, KeyRotation, TradeReference, U64},
};

pub(super) const IDEMPOTENCY_KEY_HEADER: &str = "Idempotency-Key";
/// Short, so that whoever stops funding during an outage learns soon that the stop applies.
const FUNDING_SETTING_TIMEOUT: Duration = Duration::from_secs(5);

/// Signs and sends one command, and waits for its outcome.
///
/// The command applies at most once per idempotency key, on any node of the member. After a
/// timeout or a lost connection, repeat the request with the same key.
#[utoipa::path(post, path = "/v1/commands", request_body = CommandRequest,
    params(("Idempotency-Key" = String, Header, description = "A unique value, such as a UUID")),
    responses((status = OK, description = "The command is applied", body = CommandResult)))]
pub(super) async fn execute_command(
    State(state): State<Arc<ApiState>>,
    Extension(start): Extension<RequestStart>,
    headers: HeaderMap,
    JsonBody(request): JsonBody<CommandRequest>,
) -> ApiResult<CommandResult> {
    let key = headers.get(IDEMPOTENCY_KEY_HEADER).filter(|key| !key.is_empty());
    let key = key.ok_or_else(|| ApiError::invalid("the Idempotency-Key header is required"))?;
    let key = RequestKey::new(key.as_bytes(), &request);
    let node = state.get_node()?;
    let deadline = Instant::now() + NETWORK_TIMEOUT;
    let execution = execute_request(&state, &node, (key, start), &request);
    let receipt =
        wait_while_running(&node, NETWORK_TIMEOUT, execution).await.ok_or_else(|| {
            ApiError::outcome_unknown(
                "no answer yet; repeat the request with the same Idempotency-Key",
            )
        })??;
    wait_for_own_commands(&node).await;
    if let CommandRequest::Withdraw { asset, .. } = request {
        // Any other code could make the caller withdraw again with a new key.
        let shortfall_unknown = || {
            ApiError::outcome_unknown(
                "the withdrawal has applied, but its projected_shortfall is not known yet; repeat \
                 the request with the same Idempotency-Key",
            )
        };
        // `wait_for_own_commands` also returns if the books lag, or if a key rotation stops `node`.
        let node = timeout_at(deadline, state.wait_for_current_node()).await;
        let node = node.map_err(|_| shortfall_unknown())?;
        let projected_shortfall =
            find_shortfall(&state, &node, asset).await.map_err(|_| shortfall_unknown())?;
        return Ok(Json(CommandResult { projected_shortfall, ..Default::default() }));
    }
    Ok(Json(match receipt {
        Receipt::Revoked { amount } => {
            CommandResult { revoked_amount: Some(U64(amount)), ..Default::default() }
        }
        Receipt::Cancellation { is_complete } => {
            CommandResult { is_cancellation_complete: Some(is_complete), ..Default::default() }
        }
        Receipt::IdInstruction { .. } if matches!(request, CommandRequest::Cancel { .. }) => {
            CommandResult {
                is_withdrawn: true,
                is_cancellation_complete: Some(true),
                ..Default::default()
            }
        }
        _ => CommandResult::default(),
    }))
}

/// Names the asset or the trade of a rejection as `request` does.
fn describe_error(error: MemberError, request: &CommandRequest) -> ApiError {
    use CommandRequest::*;
    let MemberError::Rejected(rejection) = error else { return error.into() };
    if rejection == Rejection::WrongHistoryEpoch {
        // The key is unused, and a repeat looks up the trade's number again.
        return ApiError::unavailable(rejection);
    }
    if rejection == Rejection::WithdrawalsBlocked {
        return ApiError::recovering(rejection);
    }
    if let Rejection::FundingNotOpen(_) = rejection {
        return ApiError::rejected(format!("{rejection}; answer the next funding call"));
    }
    let (asset, trade_id) = match request {
        Authorise { asset, .. } | Revoke { asset } | Withdraw { asset, .. } => (Some(asset), None),
        Hold { trade_id, .. } | Release { trade_id, .. } | Cancel { trade_id, .. } => {
            (None, Some(trade_id.as_str()))
        }
        AuthoriseBatch { .. } | SetAgreements { .. } | FinishRecovery {} | ReportReady {} => {
            (None, None)
        }
    };
    ApiError::rejected(rejection.describe(|_| asset.map(String::as_str), trade_id))
}

/// After a loss of data, an incomplete cancellation also holds its trade. It may have been complete
/// in the lost history, by the counterparty's consent or because the trade was unmatched.
async fn execute_request(
    state: &ApiState,
    node: &MemberNode,
    (key, start): (RequestKey, RequestStart),
    request: &CommandRequest,
) -> Result<Receipt, ApiError> {
    let receipt = execute_to_completion(state, node, (key, start), request).await?;
    if receipt == (Receipt::Cancellation { is_complete: false })
        && let CommandRequest::Cancel { trade_id, trade_date } = request.clone()
        && is_recovering(state, node).await.map_err(ApiError::outcome_unknown)?
    {
        // With a key of its own, a repeat of the cancellation does not undo a later release.
        let hold = CommandRequest::Hold { trade_id, trade_date };
        let hold_key =
            RequestKey::new(&encode(&("hold", key.key, node.context().history_epoch)), &hold);
        if let Err(error) = execute_to_completion(state, node, (hold_key, start), &hold).await
            && !error.is_final()
        {
            return Err(ApiError::outcome_unknown(error));
        }
    }
    Ok(receipt)
}

/// An `InstructId` changes no trade that was accepted before it. Such a trade gets a second command,
/// under a derived key. The stored receipt decides that alike for each repeat, on any node.
async fn execute_to_completion(
    state: &ApiState,
    node: &MemberNode,
    (key, start): (RequestKey, RequestStart),
    request: &CommandRequest,
) -> Result<Receipt, ApiError> {
    let receipt = execute_once(state, node, (key, start), request).await?;
    let (
        Receipt::IdInstruction { trade_date, next_number, is_applied },
        Some((instruction, trade)),
    ) = (&receipt, get_instruction(request))
    else {
        return Ok(receipt);
    };
    let key = RequestKey::new(&encode(&("number", key.key)), request);
    match node.context().find_result(key).await {
        Ok(Some(receipt)) => return Ok(receipt),
        Ok(None) => {}
        Err(error @ MemberError::Rejected(_)) => return Err(describe_error(error, request)),
        Err(error) => return Err(ApiError::outcome_unknown(error)),
    }
    let trade_date = trade_date.to_string();
    match find_trade(state, node, &trade.trade_id, Some(&trade_date)).await {
        Ok(found) if found.number < *next_number => {
            let (command, changes) = resolve_instruction(
                state,
                node,
                (instruction, start),
                &trade.trade_id,
                Some(trade_date),
            )
            .await?;
            send_keyed_command(node, (key, start), request, (command, changes)).await
        }
        Err(error) if !error.is_not_found() => Err(ApiError::outcome_unknown(error)),
        _ if *is_applied => Ok(receipt),
        _ => Err(ApiError::rejected(ID_SKIPPED)),
    }
}

/// Looks for a stored result first, because the names in a repeated request may by now resolve to
/// something else, or to nothing.
async fn execute_once(
    state: &ApiState,
    node: &MemberNode,
    (key, start): (RequestKey, RequestStart),
    request: &CommandRequest,
) -> Result<Receipt, ApiError> {
    let context = node.context();
    context.wait_until(|| context.is_acting() || context.role.check_active().is_err()).await;
    let stored = context.find_result(key).await;
    if let Some(receipt) = stored.map_err(|error| describe_error(error, request))? {
        return Ok(receipt);
    }
    let _guard = match request {
        CommandRequest::SetAgreements { .. } => Some(state.agreement_lock.lock().await),
        _ => None,
    };
    let (command, changes, rows) = match prepare_command(state, node, start, request).await {
        Ok(prepared) => prepared,
        Err(error) if !error.is_final() => return Err(error),
        Err(error) => return find_late_result(node, key, request, error).await,
    };
    if let Command::Withdraw(withdrawal) = command
        && is_recovering(state, node).await?
        && let Err(error) = check_withdrawal(node, withdrawal).await
    {
        return find_late_result(node, key, request, error).await;
    }
    let withdrawn = match command {
        Command::InstructId { instruction: Instruction::Cancel, id: (date, trade_key) } => {
            Some(TradeSubject::from_key(date, trade_key))
        }
        _ => None,
    };
    let receipt = send_keyed_command(node, (key, start), request, (command, changes)).await?;
    if let (Some(subject), Receipt::IdInstruction { is_applied: true, .. }) = (withdrawn, &receipt)
    {
        // This only gets the rows their answers now. The ledger rejects them whenever they arrive.
        rows.withdraw_selected(node, start, None, &mut vec![Ok(SelectedTrade::Queued(subject))])
            .await?;
    }
    Ok(receipt)
}

/// An earlier attempt may have applied since the first search for its result, and so have caused `error`.
async fn find_late_result(
    node: &MemberNode,
    key: RequestKey,
    request: &CommandRequest,
    error: ApiError,
) -> Result<Receipt, ApiError> {
    let stored = node.context().find_result(key).await;
    stored.map_err(|error| describe_error(error, request))?.ok_or(error)
}

async fn send_keyed_command(
    node: &MemberNode,
    (key, start): (RequestKey, RequestStart),
    request: &CommandRequest,
    (command, changes): (Command, Vec<Change>),
) -> Result<Receipt, ApiError> {
    let context = node.context();
    let receipt =
        context.execute_back_office_command(command, Some(key), Some((start, changes))).await;
    if let Err(MemberError::Rejected(Rejection::FundingNotOpen(_))) = receipt {
        // After a missed call, funding does not wait for this member, so every answer would be late.
        context.send_policy_command(Command::ReportReady, None).await?;
    }
    receipt.map_err(|error| match error {
        // The command may have applied just before the takeover.
        MemberError::Superseded { .. } => ApiError::outcome_unknown(error),
        error => describe_error(error, request),
    })
}

fn get_instruction(request: &CommandRequest) -> Option<(Instruction, TradeReference)> {
    let (instruction, trade_id, trade_date) = match request.clone() {
        CommandRequest::Hold { trade_id, trade_date } => (Instruction::Hold, trade_id, trade_date),
        CommandRequest::Release { trade_id, trade_date } => {
            (Instruction::Release, trade_id, trade_date)
        }
        CommandRequest::Cancel { trade_id, trade_date } => {
            (Instruction::Cancel, trade_id, trade_date)
        }
        _ => return None,
    };
    Some((instruction, TradeReference { trade_id, trade_date }))
}

/// Returns the command of `request`, and the queued rows that it may withdraw. It sends no instruction,
/// because only the command carries the request's key.
async fn prepare_command(
    state: &ApiState,
    node: &MemberNode,
    start: RequestStart,
    request: &CommandRequest,
) -> Result<(Command, Vec<Change>, QueuedTrades), ApiError> {
    if let Some((instruction, reference)) = get_instruction(request)
        && let Some(((date, trade_id), rows)) =
            find_unaccepted_trade(state, node, (instruction, start), &reference).await?
    {
        let command = Command::InstructId { instruction, id: (date, trade_id.compute_key()) };
        let mut changes =
            vec![Change::from_instruction(TradeSubject::new(date, &trade_id), instruction)];
        changes.extend((instruction == Instruction::Release).then(Change::from_id_release));
        return Ok((command, changes, rows));
    }
    let (command, changes) = resolve_command(state, node, start, request.clone()).await?;
    Ok((command, changes, QueuedTrades::default()))
}

async fn resolve_command(
    state: &ApiState,
    node: &MemberNode,
    start: RequestStart,
    request: CommandRequest,
) -> Result<(Command, Vec<Change>), ApiError> {
    let find_asset = |name: String| async {
        let resolve = |names: &Names, name: &String| -> Result<AssetId, ApiError> {
            let unknown = || {
                ApiError::invalid(format!("asset {name:?} is not the currency or a listed ISIN"))
            };
            names.find_asset(name).ok_or_else(unknown)
        };
        state.convert(node, name, resolve).await?
    };
    let command = match request {
        CommandRequest::Authorise { .. } if node.requires_own_record() => {
            return Err(ApiError::invalid(
                "a standing cap would settle trades that funding.requires_own_record has not checked",
            ));
        }
        CommandRequest::Authorise { asset, amount } => Command::Authorise(vec![AssetAmount {
            asset: find_asset(asset).await?,
            amount: amount.0,
        }]),
        CommandRequest::FinishRecovery {} => Command::FinishRecovery,
        CommandRequest::ReportReady {} => Command::ReportReady,
        CommandRequest::Revoke { asset } => Command::Revoke { asset: find_asset(asset).await? },
        CommandRequest::Withdraw { asset, amount } => {
            Command::Withdraw(AssetAmount { asset: find_asset(asset).await?, amount: amount.0 })
        }
        CommandRequest::AuthoriseBatch { batch_id, cash_cap } => {
            let batch_id = BatchId(batch_id);
            let calls = node.read_books(Books::list_calls).await;
            let call = calls.iter().find(|state| state.call.batch_id == batch_id);
            if node.requires_own_record()
                && call.is_some()
                && !block_trusted_trades(node.context(), Some(batch_id)).await?
            {
                return Err(ApiError::unavailable(
                    "the node has not yet blocked the trades without an own record; repeat the request",
                ));
            }
            // Without a verified call, a repeat gets its stored result and anything else a
            // rejection.
            let call_digest = call.map_or(Digest::ZERO, |state| state.call_digest);
            let (cash_cap, delivery_caps) = (cash_cap.0, Vec::new());
            Command::AuthoriseBatch(BatchAuthorisation {
                batch_id,
                call_digest,
                cash_cap,
                delivery_caps,
            })
        }
        CommandRequest::Hold { trade_id, trade_date } => {
            return resolve_instruction(
                state,
                node,
                (Instruction::Hold, start),
                &trade_id,
                trade_date,
            )
            .await;
        }
        CommandRequest::Release { trade_id, trade_date } => {
            return resolve_instruction(
                state,
                node,
                (Instruction::Release, start),
                &trade_id,
                trade_date,
            )
            .await;
        }
        CommandRequest::Cancel { trade_id, trade_date } => {
            return resolve_instruction(
                state,
                node,
                (Instruction::Cancel, start),
                &trade_id,
                trade_date,
            )
            .await;
        }
        CommandRequest::SetAgreements { agreements } => {
            Command::SetAgreements(resolve_agreements(state, node, agreements).await?)
        }
    };
    let changes = Change::list_for_command(&command);
    Ok((command, changes))
}

async fn resolve_instruction(
    state: &ApiState,
    node: &MemberNode,
    (instruction, start): (Instruction, RequestStart),
    trade_id: &str,
    trade_date: Option<String>,
) -> Result<(Command, Vec<Change>), ApiError> {
    let found = find_trade_to_instruct(state, node, trade_id, trade_date.as_deref()).await?;
    let trade_id = TradeId::new(trade_id.as_bytes()).expect("find_trade accepted trade_id");
    let (trade, subject) = (found.number, TradeSubject::new(found.trade_date, &trade_id));
    let command = match instruction {
        Instruction::Hold => Command::Hold { trade },
        Instruction::Cancel => {
            let order = &node.context().order;
            if order.collect_later_trades(&start, node.node_epoch())?.contains(&subject) {
                return Err(MemberError::RequestSuperseded.into());
            }
            Command::Cancel { trade }
        }
        Instruction::Release => {
            if !wait_for_queued_conflicts(node, &[(trade, subject)], start).await?.is_empty() {
                return Err(ApiError::unavailable(CONFLICT_QUEUED));
            }
            Command::Release { trade }
        }
    };
    Ok((command, vec![Change::from_instruction(subject, instruction)]))
}

/// Stops or resumes the automatic answers to funding calls. Once confirmed, the setting survives a
/// lost disk. A stop applies on this node even if the outcome is unknown.
#[utoipa::path(put, path = "/v1/funding", request_body = FundingSetting,
    responses((status = OK, description = "The recorded setting", body = FundingSetting)))]
pub(super) async fn set_funding(
    State(state): State<Arc<ApiState>>,
    Extension(start): Extension<RequestStart>,
    JsonBody(setting): JsonBody<FundingSetting>,
) -> ApiResult<FundingSetting> {
    let node = match state.get_node() {
        Err(error) if !setting.is_enabled => {
            return Err(stop_early(&state, start).await.err().unwrap_or(error));
        }
        node => node?,
    };
    node.context().role.check_active()?;
    let recorded = timeout(
        FUNDING_SETTING_TIMEOUT,
        node.request_funding_setting(setting.is_enabled, Some(start)),
    );
    let result = recorded.await.map_err(|_| {
        ApiError::outcome_unknown(if setting.is_enabled {
            "the network has not recorded the resumption yet; repeat the request"
        } else {
            "this node has stopped funding, but the network has not recorded that yet, so a node \
             with another disk would fund; repeat the request until it succeeds"
        })
    })?;
    result.map_err(|error| match error {
        MemberError::RequestSuperseded | MemberError::StaleOrderToken => error.into(),
        // The setting may have applied before the failure, such as a takeover.
        error => ApiError::outcome_unknown(error),
    })?;
    // Lets the books catch up, so that the caller's next read shows that funding has resumed.
    let is_applied = |progress: &Progress| progress.is_funding_enabled || !setting.is_enabled;
    drop(timeout(CATCH_UP_TIMEOUT, node.context().wait_for_progress(is_applied)).await);
    Ok(Json(setting))
}

/// Stops funding while the node waits for the cluster, which gives an unknown outcome. `Ok` means that
/// the node has just started, and nothing changed.
async fn stop_early(state: &ApiState, start: RequestStart) -> Result<(), ApiError> {
    let position = state.order.get_position(&start, NodeEpoch(0))?;
    state.order.record_changes(&[Change::from_funding_setting(false)], position)?;
    match state.early_stop.request_stop().await.map_err(ApiError::outcome_unknown)? {
        true => Err(ApiError::outcome_unknown(
            "this node is waiting for the cluster. It will answer no funding call, but the network has \
             not recorded the stop; repeat the request at the active node until it succeeds",
        )),
        false => Ok(()),
    }
}

/// Generates a new signing key, registers it, and replaces the node's key file.
#[utoipa::path(post, path = "/v1/key-rotation",
    responses((status = OK, description = "The new key", body = KeyRotation)))]
pub(super) async fn rotate_key(
    State(state): State<Arc<ApiState>>,
    Extension(start): Extension<RequestStart>,
) -> ApiResult<KeyRotation> {
    state.get_node()?;
    let (reply, receiver) = oneshot::channel();
    state
        .rotations
        .try_send((start, reply))
        .map_err(|_| ApiError::unavailable("a key rotation is in progress"))?;
    let result = timeout(NETWORK_TIMEOUT, receiver).await.ok().and_then(Result::ok);
    let result =
        result.ok_or_else(|| ApiError::outcome_unknown("no answer yet; the node keeps trying"))?;
    Ok(Json(KeyRotation { public_key: result?.to_string() }))
}
