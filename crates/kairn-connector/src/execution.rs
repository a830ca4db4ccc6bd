//! Applies instructions through the member API.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use kairn_member_api::{
    ApiClient, ApiClientError,
    types::{
        AgreementModeView, InstructionKind, InstructionRequest, SubmissionStatus, TradeDetails,
        TradeReference, TradeResult, TradeState, TradeView,
    },
};
use kairn_protocol::normalize_bic;

use crate::model::{
    Cancellation, Instruction, NewTrade, Outcome, Rejection, RejectionCode as Code, Side,
    TradeTarget,
};

const MAX_CONCURRENT_LOOKUPS: usize = 16;
/// The node has a trade's terms about 250 ms after its acknowledgement.
const TERMS_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_TERMS_POLLS: usize = 100;
/// The part of a look-up's 404 which says that the trade is in the outbox.
const QUEUED_MESSAGE: &str = "still queued";

/// Returns one outcome for each of `instructions`, as if they applied in order. `own_bic` is the
/// BIC in the node's status. After an error or [`Outcome::Unanswered`], repeating the call is safe.
pub async fn execute_instructions(
    client: &ApiClient,
    own_bic: &str,
    instructions: &[&Instruction],
) -> Result<Vec<Outcome>, ApiClientError> {
    let mut outcomes = Vec::with_capacity(instructions.len());
    while outcomes.len() < instructions.len() {
        let segment = take_segment(&instructions[outcomes.len()..]);
        let (mut trades, mut cancellations) = (Vec::new(), Vec::new());
        for instruction in segment {
            match instruction {
                Instruction::New(trade) => trades.push(trade),
                Instruction::Cancel(cancellation) => cancellations.push(cancellation),
            }
        }
        let mut submitted = submit_trades(client, &trades).await?.into_iter();
        // A trade without an answer can be accepted later, so its cancellation must not fail now.
        let unanswered =
            submitted.as_slice().iter().find(|it| matches!(it, Outcome::Unanswered(_)));
        let unanswered = unanswered.cloned();
        let mut cancelled = match &unanswered {
            Some(outcome) => vec![outcome.clone(); cancellations.len()].into_iter(),
            None => cancel_trades(client, own_bic, cancellations).await?.into_iter(),
        };
        outcomes.extend(segment.iter().filter_map(|instruction| match instruction {
            Instruction::New(_) => submitted.next(),
            Instruction::Cancel(_) => cancelled.next(),
        }));
        if let Some(outcome) = unanswered {
            outcomes.resize(instructions.len(), outcome);
        }
    }
    Ok(outcomes)
}

/// Returns the longest prefix whose trades can all be submitted before its cancellations: none of
/// them follows a cancellation of its own id.
fn take_segment<'a, 'b>(instructions: &'a [&'b Instruction]) -> &'a [&'b Instruction] {
    let mut cancelled_ids = HashSet::new();
    let end = instructions.iter().position(|instruction| match instruction {
        Instruction::New(trade) => cancelled_ids.contains(&trade.request.trade_id),
        Instruction::Cancel(cancellation) => {
            if let TradeTarget::Id(trade_id) = &cancellation.target {
                cancelled_ids.insert(trade_id);
            }
            false
        }
    });
    &instructions[..end.unwrap_or(instructions.len())]
}

/// A trade under two references settles twice only if each party trusts the other. So it suffices
/// that each party checks the agreements that it has granted, which are the only ones it can read.
async fn submit_trades(
    client: &ApiClient,
    trades: &[&NewTrade],
) -> Result<Vec<Outcome>, ApiClientError> {
    let mut trusted_bics = HashSet::new();
    if trades.iter().any(|trade| !trade.has_common_reference) {
        let agreements = client.list_agreements().await?.into_iter();
        let trusted = agreements.filter(|it| it.mode == Some(AgreementModeView::Trusted));
        trusted_bics.extend(trusted.map(|it| normalize_bic(&it.submitter).to_owned()));
    }
    let is_refused = |trade: &NewTrade| {
        !trade.has_common_reference
            && trusted_bics.contains(normalize_bic(trade.get_counterparty()))
    };
    let requests = trades.iter().filter(|trade| !is_refused(trade)).map(|trade| &trade.request);
    let results = client.submit_trades_with_flag(&Vec::from_iter(requests), None).await?;
    let mut results = results.into_iter();
    let outcomes = trades.iter().filter_map(|trade| match is_refused(trade) {
        false => results.next().map(convert_result),
        true => Some(create_rejection(
            Code::Reference,
            format!(
                "the message needs one common reference, such as the UTI: the agreement with {} \
                 is trusted, so a trade that each party names by its own reference would settle \
                 twice",
                trade.get_counterparty()
            ),
        )),
    });
    Ok(outcomes.collect())
}

fn convert_result(result: TradeResult) -> Outcome {
    let reason = result.reason.unwrap_or_default();
    match (result.status, result.trade_number, result.batch_id) {
        (SubmissionStatus::Rejected, ..) => Outcome::Rejected(Rejection::from_reason(reason)),
        (
            status @ (SubmissionStatus::Accepted | SubmissionStatus::Duplicate),
            Some(number),
            Some(batch_id),
        ) => Outcome::Accepted {
            trade_number: number.0,
            batch_id,
            is_duplicate: status == SubmissionStatus::Duplicate,
        },
        _ => Outcome::Unanswered(reason),
    }
}

fn create_rejection(code: Code, text: impl Into<String>) -> Outcome {
    Outcome::Rejected(Rejection::new(code, text))
}

/// The pending trade that a cancellation names, or else the cancellation's outcome.
type Lookup = Result<TradeView, Outcome>;

async fn cancel_trades(
    client: &ApiClient,
    own_bic: &str,
    cancellations: Vec<&Cancellation>,
) -> Result<Vec<Outcome>, ApiClientError> {
    let lookups = cancellations.iter().map(|it| find_pending_trade(client, own_bic, it));
    let lookups = stream::iter(Vec::from_iter(lookups)).buffered(MAX_CONCURRENT_LOOKUPS);
    let lookups: Vec<Lookup> = lookups.try_collect().await?;
    let references = Vec::from_iter(lookups.iter().flatten().map(|trade| TradeReference {
        trade_id: trade.trade_id.clone(),
        trade_date: Some(trade.trade_date.clone()),
    }));
    let mut failures = HashMap::new();
    if !references.is_empty() {
        let (instruction, trades) = (InstructionKind::Cancel, Some(references));
        let request = InstructionRequest { instruction, counterparty: None, trades };
        for failure in client.instruct_trades(request).await?.failures {
            failures.insert((failure.trade.trade_id, failure.trade.trade_date), failure.reason);
        }
    }
    let mut outcomes = Vec::with_capacity(lookups.len());
    for lookup in lookups {
        let trade = match lookup {
            Ok(trade) => trade,
            Err(outcome) => {
                outcomes.push(outcome);
                continue;
            }
        };
        let key = (trade.trade_id, Some(trade.trade_date));
        outcomes.push(match failures.get(&key) {
            None => Outcome::CancellationRecorded { trade_number: trade.trade_number.0 },
            Some(reason) => {
                let details = client.get_trade(&key.0, key.1.as_deref()).await?;
                explain_failure(client, details, reason).await?
            }
        });
    }
    Ok(outcomes)
}

/// The API also reports a failure for a trade whose cancellation is complete, or is being booked.
/// A split trade has the outcome of the children that have not settled.
async fn explain_failure(
    client: &ApiClient,
    details: TradeDetails,
    reason: &str,
) -> Result<Outcome, ApiClientError> {
    let trade_number = details.trade_number.0;
    let (mut trades, mut outcome) = (vec![details], create_settled_rejection());
    while let Some(trade) = trades.pop() {
        let is_requested = trade.pending.is_some_and(|it| it.is_cancel_requested);
        match trade.status {
            TradeState::Split if !trade.children.is_empty() => {
                for child_id in &trade.children {
                    match client.get_trade(child_id, Some(&trade.trade_date)).await {
                        // A child that has long been final can leave the books before its sibling.
                        Err(ApiClientError::Response { status: 404, .. }) => {}
                        child => trades.push(child?),
                    }
                }
            }
            TradeState::Pending if is_requested => {
                outcome = Outcome::CancellationRecorded { trade_number }
            }
            TradeState::Cancelled if matches!(outcome, Outcome::Rejected(_)) => {
                outcome = Outcome::Cancelled { trade_number }
            }
            TradeState::Cancelled | TradeState::Settled => {}
            TradeState::Pending | TradeState::Split => {
                return Ok(create_rejection(Code::Settling, reason));
            }
        }
    }
    Ok(outcome)
}

fn create_settled_rejection() -> Outcome {
    create_rejection(Code::AlreadySettled, "the trade has settled")
}

async fn find_pending_trade(
    client: &ApiClient,
    own_bic: &str,
    cancellation: &Cancellation,
) -> Result<Lookup, ApiClientError> {
    let trade = match &cancellation.target {
        TradeTarget::Id(trade_id) => find_by_id(client, own_bic, trade_id, cancellation).await?,
        TradeTarget::Number(number) => {
            let page = client.list_pending(Some(number.saturating_sub(1)), 1).await?;
            let mut trades = page.trades.into_iter().map(|pending| pending.trade);
            trades.find(|trade| trade.trade_number.0 == *number).ok_or_else(|| {
                let text = format!("the member has no pending trade with number {number}");
                create_rejection(Code::UnknownTrade, text)
            })
        }
    };
    Ok(trade.and_then(|trade| find_mismatch(&trade, cancellation, own_bic).map_or(Ok(trade), Err)))
}

async fn find_by_id(
    client: &ApiClient,
    own_bic: &str,
    trade_id: &str,
    cancellation: &Cancellation,
) -> Result<Lookup, ApiClientError> {
    let trade_date = cancellation.trade_date.map(|date| date.to_string());
    for _ in 0..MAX_TERMS_POLLS {
        let details = match client.get_trade(trade_id, trade_date.as_deref()).await {
            Err(ApiClientError::Response { status: 400 | 404, message, .. }) => {
                return Ok(Err(match message.contains(QUEUED_MESSAGE) {
                    true => Outcome::Unanswered(message),
                    false => create_rejection(Code::UnknownTrade, message),
                }));
            }
            result => result?,
        };
        if let Some(outcome) = find_final_outcome(&details, cancellation, own_bic) {
            return Ok(Err(outcome));
        }
        if let Some(trade) = details.trade {
            return Ok(Ok(trade));
        }
        tokio::time::sleep(TERMS_POLL_INTERVAL).await;
    }
    Ok(Err(Outcome::Unanswered("the node's books do not have the trade yet".to_owned())))
}

/// Returns the outcome of `cancellation` if its trade is no longer pending.
fn find_final_outcome(
    details: &TradeDetails,
    cancellation: &Cancellation,
    own_bic: &str,
) -> Option<Outcome> {
    let outcome = match details.status {
        // The cancellation applies to the children.
        TradeState::Pending | TradeState::Split => return None,
        TradeState::Settled => create_settled_rejection(),
        TradeState::Cancelled => Outcome::Cancelled { trade_number: details.trade_number.0 },
    };
    let mismatch = details.trade.as_ref().and_then(|it| find_mismatch(it, cancellation, own_bic));
    Some(mismatch.unwrap_or(outcome))
}

/// Returns a rejection if `trade` differs from a term of `cancellation`.
fn find_mismatch(trade: &TradeView, cancellation: &Cancellation, own_bic: &str) -> Option<Outcome> {
    let Cancellation {
        target: _,
        trade_number,
        trade_date,
        counterparty,
        side,
        isin,
        quantity,
        amount,
    } = cancellation;
    let other_party = if trade.buyer == own_bic { &trade.seller } else { &trade.buyer };
    let differences = [
        ("trade number", trade_number.is_some_and(|number| number != trade.trade_number.0)),
        (
            "counterparty",
            counterparty
                .as_ref()
                .is_some_and(|bic| normalize_bic(bic) != normalize_bic(other_party)),
        ),
        ("trade date", trade_date.is_some_and(|date| date.to_string() != trade.trade_date)),
        ("side", side.is_some_and(|side| side != Side::from_buyer(&trade.buyer, own_bic))),
        ("ISIN", isin.as_ref().is_some_and(|isin| *isin != trade.isin)),
        ("quantity", quantity.is_some_and(|quantity| quantity != trade.quantity.0)),
        ("amount", amount.is_some_and(|amount| amount != trade.amount.0)),
    ];
    let (term, _) = differences.into_iter().find(|(_, is_different)| *is_different)?;
    let text = format!("the {term} differs from that of trade {:?}", trade.trade_id);
    Some(create_rejection(Code::UnknownTrade, text))
}
