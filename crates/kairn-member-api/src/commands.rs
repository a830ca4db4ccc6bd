//! Requests that change the member's account or its node.

use std::{sync::Arc, time::Duration};

use axum::{Extension, Json, extract::State, http::HeaderMap};
use kairn_member::{
    Books, MemberError, MemberNode, RequestStart, StopReach, Topic, context::Progress,
    funding::block_trusted_trades,
};
use kairn_protocol::{
    AgreementMode, AssetAmount, AssetId, BatchAuthorisation, BatchId, Command, Digest, Instruction,
    InstructionOutcome, Receipt, Rejection, RequestKey, TradeNumber, encode,
};
use tokio::{
    sync::oneshot,
    time::{Instant, timeout, timeout_at},
};

use super::{
    agreements::{has_agreements, resolve_agreements, resolve_limit},
    error::{ApiError, ApiResult, JsonBody},
    freshness::{CATCH_UP_TIMEOUT, wait_for_own_commands, wait_while_running},
    instructions::describe_failure,
    names::resolve_names,
    projection::find_shortfall,
    recovery::{check_withdrawal, is_recovering},
    splits::{create_split_command, describe_split},
    state::{ApiState, NETWORK_TIMEOUT},
    trade_references::{parse_reference, resolve_references},
    types::{CommandRequest, CommandResult, FundingSetting, KeyRotation, U64},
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
    let execution = async {
        let result = execute_request(&state, &node, (key, start), &request).await?;
        if result.is_cancellation_complete == Some(false) {
            hold_incomplete_cancellation(&state, &node, (key, start), &request).await?;
        }
        Ok::<_, ApiError>(result)
    };
    let mut result =
        wait_while_running(&node, NETWORK_TIMEOUT, execution).await.ok_or_else(|| {
            ApiError::outcome_unknown(
                "no answer yet; repeat the request with the same Idempotency-Key",
            )
        })??;
    let is_booked = wait_for_own_commands(&node).await && node.is_ready();
    if let CommandRequest::Withdraw { asset, .. } = request {
        // Any other code could make the caller withdraw again with a new key.
        let shortfall_unknown = || {
            ApiError::outcome_unknown(
                "the withdrawal has applied, but its projected_shortfall is not known yet; repeat \
                 the request with the same Idempotency-Key",
            )
        };
        let node = match is_booked {
            true => node,
            false => timeout_at(deadline, state.wait_for_current_node())
                .await
                .map_err(|_| shortfall_unknown())?,
        };
        result.projected_shortfall =
            find_shortfall(&state, &node, asset).await.map_err(|_| shortfall_unknown())?;
    }
    Ok(Json(result))
}

/// After a loss of data, an incomplete cancellation also holds its trade. It may have been complete
/// in the lost history, by the counterparty's consent or because the trade was unmatched.
async fn hold_incomplete_cancellation(
    state: &ApiState,
    node: &MemberNode,
    (key, start): (RequestKey, RequestStart),
    request: &CommandRequest,
) -> Result<(), ApiError> {
    if let CommandRequest::Cancel { trade_id, trade_date } = request.clone()
        && is_recovering(state, node).await.map_err(ApiError::outcome_unknown)?
    {
        // With a key of its own, a repeat of the cancellation does not undo a later release.
        let hold = CommandRequest::Hold { trade_id, trade_date };
        let key = RequestKey::new(&encode(&("hold", key.key, node.context().history_epoch)), &hold);
        if let Err(error) = execute_request(state, node, (key, start), &hold).await
            && !error.is_final()
        {
            return Err(ApiError::outcome_unknown(error));
        }
    }
    Ok(())
}

/// The ledger answers a repeated key with the first result, so the usual request takes one commit and no query.
async fn execute_request(
    state: &ApiState,
    node: &MemberNode,
    (key, start): (RequestKey, RequestStart),
    request: &CommandRequest,
) -> Result<CommandResult, ApiError> {
    let context = node.context();
    context.wait_until(|| context.is_acting() || context.role.check_active().is_err()).await;
    context.role.check_active()?;
    let receipt = match send_request(state, node, (key, start), request).await {
        // The names in a repeated request may by now resolve to nothing.
        Err(error) if !error.is_outcome_unknown() => {
            let stored = context.find_result(key).await;
            stored.map_err(|error| describe_error(error, request))?.ok_or(error)?
        }
        receipt => receipt?,
    };
    describe_receipt(receipt, request)
}

fn describe_receipt(receipt: Receipt, request: &CommandRequest) -> Result<CommandResult, ApiError> {
    let describe_cancellation = |is_complete, is_withdrawn| match request {
        CommandRequest::Cancel { .. } => CommandResult {
            is_cancellation_complete: Some(is_complete),
            is_withdrawn,
            ..Default::default()
        },
        _ => CommandResult::default(),
    };
    if let (Receipt::Splits(results), CommandRequest::Split { trade_id, .. }) = (&receipt, request)
        && let [result] = results[..]
    {
        return describe_split(result, trade_id);
    }
    let outcome = match receipt {
        Receipt::InstructionOutcomes(outcomes) if outcomes.len() == 1 => outcomes[0],
        Receipt::Revoked { amount } => {
            return Ok(CommandResult { revoked_amount: Some(U64(amount)), ..Default::default() });
        }
        // These two are stored results of rules 5.
        Receipt::Cancellation { is_complete } => {
            return Ok(describe_cancellation(is_complete, false));
        }
        Receipt::IdInstruction { is_applied: true, .. } => InstructionOutcome::Recorded,
        Receipt::IdInstruction { .. } => InstructionOutcome::NotPending,
        _ => return Ok(CommandResult::default()),
    };
    // `describe_error` replaces the number with the request's trade id.
    let reject =
        |create: fn(_) -> Rejection| describe_error(create(TradeNumber(0)).into(), request);
    match outcome {
        InstructionOutcome::Applied(_) => Ok(describe_cancellation(false, false)),
        InstructionOutcome::Cancelled(_) => Ok(describe_cancellation(true, false)),
        InstructionOutcome::Recorded => Ok(describe_cancellation(true, true)),
        InstructionOutcome::Superseded => Err(MemberError::RequestSuperseded.into()),
        InstructionOutcome::NotPending => Err(reject(Rejection::TradeNotPending)),
        InstructionOutcome::Reserved => Err(reject(Rejection::TradeReserved)),
        outcome => Err(ApiError::rejected(describe_failure(outcome).unwrap_or_default())),
    }
}

/// Names the asset or the trade of a rejection as `request` does.
fn describe_error(error: MemberError, request: &CommandRequest) -> ApiError {
    use CommandRequest::*;
    let rejection = match error {
        // The key is unused, and a repeat looks up the trade's number again.
        MemberError::Rejected(Rejection::WrongHistoryEpoch) => return ApiError::unavailable(error),
        MemberError::Rejected(Rejection::WithdrawalsBlocked) => return ApiError::recovering(error),
        MemberError::Rejected(Rejection::FundingNotOpen(_)) => {
            return ApiError::rejected(format!("{error}; answer the next funding call"));
        }
        MemberError::Rejected(rejection) => rejection,
        // The command may have applied just before the takeover.
        MemberError::Superseded { .. } => return ApiError::outcome_unknown(error),
        error => return error.into(),
    };
    let (asset, trade_id) = match request {
        Authorise { asset, .. } | Revoke { asset } | Withdraw { asset, .. } => (Some(asset), None),
        Hold { trade_id, .. } | Release { trade_id, .. } | Cancel { trade_id, .. } => {
            (None, Some(trade_id.as_str()))
        }
        _ => (None, None),
    };
    ApiError::rejected(rejection.describe(|_| asset.map(String::as_str), trade_id))
}

async fn send_request(
    state: &ApiState,
    node: &MemberNode,
    (key, start): (RequestKey, RequestStart),
    request: &CommandRequest,
) -> Result<Receipt, ApiError> {
    let context = node.context();
    let instruct = async |instruction, trade_id: &str, trade_date: Option<String>| {
        let reference = parse_reference(trade_id, trade_date.as_deref())?;
        let trade = resolve_references(node, (instruction, start), &[reference]).await?.remove(0);
        let trade = trade.map_err(|error| error.into_api_error(trade_id))?;
        let outcomes = node.instruct_trades(instruction, &[trade], Some(key), start).await;
        outcomes.map(Receipt::InstructionOutcomes).map_err(|error| describe_error(error, request))
    };
    let _agreement_guard;
    let command = match request.clone() {
        CommandRequest::Hold { trade_id, trade_date } => {
            return instruct(Instruction::Hold, &trade_id, trade_date).await;
        }
        CommandRequest::Release { trade_id, trade_date } => {
            return instruct(Instruction::Release, &trade_id, trade_date).await;
        }
        CommandRequest::Cancel { trade_id, trade_date } => {
            return instruct(Instruction::Cancel, &trade_id, trade_date).await;
        }
        CommandRequest::Split { trade_id, trade_date, quantity } => {
            create_split_command(node, (&trade_id, trade_date.as_deref()), quantity.0, start)
                .await?
        }
        CommandRequest::Authorise { .. } if node.requires_own_record() => {
            return Err(ApiError::invalid(
                "a standing cap would settle trades that funding.requires_own_record has not checked",
            ));
        }
        CommandRequest::Authorise { asset, amount } => Command::Authorise(vec![AssetAmount {
            asset: find_asset(node, &asset).await?,
            amount: amount.0,
        }]),
        CommandRequest::Revoke { asset } => {
            Command::Revoke { asset: find_asset(node, &asset).await? }
        }
        CommandRequest::Withdraw { asset, amount } => {
            let withdrawal =
                AssetAmount { asset: find_asset(node, &asset).await?, amount: amount.0 };
            if is_recovering(state, node).await? {
                check_withdrawal(node, withdrawal).await?;
            }
            Command::Withdraw(withdrawal)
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
        CommandRequest::SetAgreements { agreements } => {
            _agreement_guard = state.agreement_lock.lock().await;
            Command::SetAgreements(resolve_agreements(state, node, agreements).await?)
        }
        CommandRequest::SetDefaultAgreement { limit } => {
            Command::SetDefaultAgreement(resolve_limit(limit, AgreementMode::Matched))
        }
        CommandRequest::FinishRecovery {} => Command::FinishRecovery,
        CommandRequest::ReportReady {} => Command::ReportReady,
    };
    let receipt = context.execute_back_office_command(command.clone(), Some(key), start).await;
    if matches!(receipt, Err(MemberError::RequestSuperseded))
        && has_agreements(node, &command).await?
    {
        return Ok(Receipt::Done);
    }
    if let Err(MemberError::Rejected(Rejection::FundingNotOpen(_))) = receipt {
        // After a missed call, funding does not wait for this member, so every answer would be late.
        context.send_policy_command(Command::ReportReady, None).await?;
    }
    receipt.map_err(|error| describe_error(error, request))
}

async fn find_asset(node: &MemberNode, name: &str) -> Result<AssetId, ApiError> {
    let asset = resolve_names(node, |names| names.find_asset(name)).await?;
    asset.ok_or_else(|| {
        ApiError::invalid(format!("asset {name:?} is not the currency or a listed ISIN"))
    })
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
    if let Err(error) = node.context().role.check_active() {
        return Err(if setting.is_enabled {
            error.into()
        } else {
            stop_standby(&node, start).await
        });
    }
    let recorded = timeout(
        FUNDING_SETTING_TIMEOUT,
        node.request_funding_setting(setting.is_enabled, Some(start)),
    );
    let result = recorded.await.map_err(|_| {
        ApiError::outcome_unknown(if setting.is_enabled {
            "the network has not recorded the resumption yet; repeat the request"
        } else {
            describe_unconfirmed_stop(node.context().get_stop_reach())
        })
    })?;
    result.map_err(|error| match error {
        MemberError::RequestSuperseded | MemberError::StaleOrderToken => error.into(),
        // The setting may have applied before the failure, such as a takeover.
        error if !setting.is_enabled => {
            ApiError::outcome_unknown(format!("the stop may NOT be in effect: {error}"))
        }
        error => ApiError::outcome_unknown(error),
    })?;
    // Lets the books catch up, so that the caller's next read shows that funding has resumed.
    let is_applied = |progress: &Progress| progress.is_funding_enabled || !setting.is_enabled;
    drop(timeout(CATCH_UP_TIMEOUT, node.context().wait_for_progress(is_applied)).await);
    Ok(Json(setting))
}

fn describe_unconfirmed_stop(reach: StopReach) -> &'static str {
    match reach {
        StopReach::ThisNode => {
            "the stop is NOT in effect: it has reached neither the ledger nor a standby. This node has \
             stopped funding, but a standby that takes over will fund unless it gets the request \
             too. Send it there now, and repeat it at whichever node is active until it succeeds"
        }
        StopReach::BothNodes => {
            "the stop has not reached the ledger yet. This node and its peer have stored it, and answer \
             no further funding call, but an earlier answer can still be drawn; repeat the request \
             until it succeeds"
        }
        StopReach::Ledger => {
            "the ledger has the stop, but a batch whose funding had closed may still debit the member; \
             repeat the request until it succeeds"
        }
    }
}

/// Keeps a node that is not active from funding after a takeover. The stop has not succeeded by that.
async fn stop_standby(node: &MemberNode, start: RequestStart) -> ApiError {
    let context = node.context();
    if let Err(error) =
        context.order.record_request(Topic::FundingSwitch { is_enabled: false }, &start)
    {
        return MemberError::from(error).into();
    }
    let stored = timeout(FUNDING_SETTING_TIMEOUT, context.funding_switch.add_standby_stop(context));
    ApiError::outcome_unknown(match stored.await {
        Ok(Ok(())) if context.role.check_active().is_ok() => {
            "this node has just taken over, and may have answered a funding call before it stored \
             the stop; repeat the request until it succeeds"
        }
        Ok(Ok(())) => {
            "this node is not the active one. It has stored the stop, and will not fund if it takes \
             over, but the active node may still fund; repeat the request there until it succeeds"
        }
        _ => {
            "the stop is NOT in effect: this node is not the active one, and could not store it; \
             repeat the request"
        }
    })
}

/// Stops funding while the node waits for the cluster, which gives an unknown outcome. `Ok` means that
/// the node has just started, and nothing changed.
async fn stop_early(state: &ApiState, start: RequestStart) -> Result<(), ApiError> {
    state.host.order.record_request(Topic::FundingSwitch { is_enabled: false }, &start)?;
    match state.host.early_stop.request_stop().await.map_err(ApiError::outcome_unknown)? {
        true => Err(ApiError::outcome_unknown(format!(
            "this node is waiting for the cluster, and {}",
            describe_unconfirmed_stop(StopReach::ThisNode)
        ))),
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
