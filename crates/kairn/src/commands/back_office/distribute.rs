//! `kairn distribute`: a paying agent pays each holder of record.
//!
//! A payment's id follows from the ISIN, the event and the holder, and its trade date is the record's business date.
//! A repeat is therefore a duplicate on whichever day it runs, until that date has left the retention window.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use kairn_member_api::{
    ApiClient, ApiClientError,
    types::{Holders, SubmissionStatus, TradeKindView, TradeRequest, TradeResult, U64, U128},
};
use kairn_protocol::{DISTRIBUTION_ID_PREFIX, RecordPoint, TradeDate};
use serde::Serialize;

use super::rate::Rate;
use crate::{
    commands::holders::RecordArgs,
    exit::{DefiniteFailure, UsageError},
    output::{Output, format_optional, format_table},
};

/// With the prefix, an ISIN, a BIC and two separators, it fills a trade id.
const MAX_EVENT_LENGTH: usize = 21;
const MAX_CONCURRENT_LOOKUPS: usize = 8;

#[derive(Debug, clap::Args)]
pub struct DistributeArgs {
    isin: String,
    /// The distribution's name among those of the instrument, such as COUPON-2027-06
    #[arg(long, value_name = "NAME", value_parser = parse_event)]
    event: String,
    /// Minor units of cash for each unit held, such as 2.125 or 773.5/365. Each payment is rounded down
    #[arg(long)]
    rate: Rate,
    #[command(flatten)]
    record: RecordArgs,
    /// The payment date. Without it, the payments are due at once
    #[arg(long, value_name = "YYYY-MM-DD")]
    settlement_date: Option<TradeDate>,
    /// Print the payments and the claims, and submit nothing
    #[arg(long)]
    dry_run: bool,
}

fn parse_event(text: &str) -> Result<String, String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    match (1..=MAX_EVENT_LENGTH).contains(&text.len()) && text.bytes().all(is_allowed) {
        true => Ok(text.to_owned()),
        false => {
            Err(format!("expected 1 to {MAX_EVENT_LENGTH} ASCII letters, digits, '-', '_' or '.'"))
        }
    }
}

#[derive(Serialize)]
struct Distribution {
    isin: String,
    event: String,
    batch_id: u64,
    trade_date: String,
    /// The sum of the amounts of `payments`, the paying agent's own included.
    total_amount: U64,
    /// The supply's amount, less `total_amount`. It stays with the paying agent.
    rounding_remainder: U64,
    payments: Vec<Payment>,
    claims: Vec<Claim>,
}

#[derive(Serialize)]
struct Payment {
    member: String,
    balance: U64,
    amount: U64,
    /// `None` if the amount is 0, or the holder is the paying agent.
    trade_id: Option<String>,
    /// `None` also in a dry run.
    status: Option<SubmissionStatus>,
    reason: Option<String>,
}

/// What the seller of a due and unsettled trade was paid in place of its buyer.
#[derive(Serialize)]
struct Claim {
    trade_number: U64,
    debtor: String,
    creditor: String,
    quantity: U64,
    /// A trade's quantity may exceed the supply.
    amount: U128,
}

pub async fn distribute_cash(
    client: &ApiClient,
    args: DistributeArgs,
    output: Output,
) -> anyhow::Result<()> {
    let batch = args.record.to_record_point();
    if batch == RecordPoint::Latest {
        return Err(UsageError(
            "pass the record batch with --batch N, or the record date with --date",
        )
        .into());
    }
    let agent = client.get_status().await?.bic;
    let mut distribution =
        compute_distribution(&args, &agent, client.list_holders(&args.isin, batch).await?)?;
    let requests = distribution.payments.iter().filter_map(|payment| {
        Some(TradeRequest {
            trade_id: payment.trade_id.clone()?,
            trade_date: distribution.trade_date.clone(),
            buyer: agent.clone(),
            seller: payment.member.clone(),
            amount: payment.amount,
            settlement_date: args.settlement_date.map(|date| date.to_string()),
            kind: TradeKindView::Payment,
            ..TradeRequest::default()
        })
    });
    let requests = Vec::from_iter(requests);
    check_earlier_payments(client, &format_id_prefix(&distribution.isin, &args.event), &requests)
        .await?;
    if !args.dry_run {
        let results = client.submit_trades_with_flag(&requests, Some(false)).await?;
        let submitted =
            distribution.payments.iter_mut().filter(|payment| payment.trade_id.is_some());
        for (payment, TradeResult { status, reason, .. }) in submitted.zip(results) {
            (payment.status, payment.reason) = (Some(status), reason);
        }
    }
    output.print(&distribution, || format_distribution(&distribution))?;

    let count_status =
        |status| distribution.payments.iter().filter(|it| it.status == Some(status)).count();
    let unknown_count =
        count_status(SubmissionStatus::Queued) + count_status(SubmissionStatus::Unknown);
    let (rejected_count, payment_count) =
        (count_status(SubmissionStatus::Rejected), requests.len());
    ensure!(unknown_count == 0, "{unknown_count} of {payment_count} payments have no answer");
    ensure!(
        rejected_count == 0,
        DefiniteFailure(format!(
            "{rejected_count} of {payment_count} payments were rejected; a repeat of the command pays no holder twice"
        ))
    );
    Ok(())
}

fn compute_distribution(
    args: &DistributeArgs,
    agent: &str,
    holders: Holders,
) -> anyhow::Result<Distribution> {
    let compute_amount = |U64(quantity)| {
        let amount = args.rate.compute_amount(quantity);
        amount
            .map(U64)
            .with_context(|| format!("--rate times the quantity {quantity} exceeds 2^63 - 1"))
    };
    let Holders { asset: isin, batch_id, business_date, supply, holders, pending_trades } = holders;
    let payments = holders.into_iter().map(|holder| {
        let (member, amount) = (holder.member, compute_amount(holder.balance)?);
        let trade_id = (amount.0 > 0 && member != agent)
            .then(|| format_id_prefix(&isin, &args.event) + &member);
        Ok(Payment {
            member,
            balance: holder.balance,
            amount,
            trade_id,
            status: None,
            reason: None,
        })
    });
    let (supply_amount, payments) =
        (compute_amount(supply)?, payments.collect::<anyhow::Result<Vec<_>>>()?);
    let claims = pending_trades.into_iter().filter(|trade| trade.is_due).map(|trade| Claim {
        trade_number: trade.trade_number,
        debtor: trade.sender,
        creditor: trade.receiver,
        quantity: trade.quantity,
        amount: U128(args.rate.compute_product(trade.quantity.0)),
    });
    let total_amount = payments.iter().map(|payment| payment.amount.0).sum();
    Ok(Distribution {
        event: args.event.clone(),
        batch_id,
        trade_date: business_date,
        total_amount: U64(total_amount),
        rounding_remainder: U64(supply_amount.0 - total_amount),
        claims: claims.collect(),
        payments,
        isin,
    })
}

/// The holder's BIC completes the id.
fn format_id_prefix(isin: &str, event: &str) -> String {
    format!("{DISTRIBUTION_ID_PREFIX}{isin}/{event}/")
}

/// Fails if the event has a payment that is not among `requests`. The ledger would accept the same id on another date,
/// and would pay the holders that only one of two records has.
async fn check_earlier_payments(
    client: &ApiClient,
    id_prefix: &str,
    requests: &[TradeRequest],
) -> anyhow::Result<()> {
    let requests = BTreeMap::from_iter(requests.iter().map(|it| (&it.trade_id, it)));
    // The node lacks the terms of some accepted trades.
    let check_payment = |trade_id: &String,
                         trade_date: &String,
                         terms: Option<(U64, &Option<String>)>| {
        let is_repeated = requests.get(trade_id).is_some_and(|it| {
            it.trade_date == *trade_date
                && terms.is_none_or(|terms| terms == (it.amount, &it.settlement_date))
        });
        ensure!(
            is_repeated,
            "nothing was submitted: {trade_id} of {trade_date} exists, and is from another record, rate or settlement \
             date; repeat the first command, or choose another --event for a further distribution"
        );
        Ok(())
    };
    // In this order, a row that is accepted meanwhile is found.
    for row in
        client.list_queued().await?.trades.iter().filter(|it| it.trade_id.starts_with(id_prefix))
    {
        check_payment(&row.trade_id, &row.trade_date, Some((row.amount, &row.settlement_date)))?;
    }
    let check_member = async |bic: String| {
        let trade_id = format!("{id_prefix}{bic}");
        let earlier = match client.get_trade(&trade_id, None).await {
            Err(ApiClientError::Response { status: 404, .. }) => return Ok(()),
            result => result.with_context(|| format!("cannot look up {trade_id}"))?,
        };
        let terms = earlier.trade.as_ref().map(|trade| (trade.amount, &trade.settlement_date));
        check_payment(&trade_id, &earlier.trade_date, terms)
    };
    let checks = stream::iter(client.list_members().await?).map(check_member);
    checks.buffered(MAX_CONCURRENT_LOOKUPS).try_collect().await
}

fn format_distribution(distribution: &Distribution) -> String {
    let Distribution {
        isin,
        event,
        batch_id,
        trade_date,
        total_amount,
        rounding_remainder,
        payments,
        claims,
    } = distribution;
    let payments = payments.iter().map(|it| {
        let status = match (&it.trade_id, it.amount.0) {
            (Some(_), _) => format_optional(it.status),
            (None, 0) => "nothing due".to_owned(),
            (None, _) => "own holding".to_owned(),
        };
        [
            it.member.clone(),
            it.balance.to_string(),
            it.amount.to_string(),
            status,
            it.reason.clone().unwrap_or_default(),
        ]
    });
    let rows = claims.iter().map(|it| {
        [
            it.trade_number.to_string(),
            it.debtor.clone(),
            it.creditor.clone(),
            it.quantity.to_string(),
            it.amount.to_string(),
        ]
    });
    let claims = match claims.is_empty() {
        true => "no claims".to_owned(),
        false => {
            format_table([">claim for trade", "debtor", "creditor", ">quantity", ">amount"], rows)
        }
    };
    format!(
        "{event} of {isin}, for the holders after batch {batch_id} of {trade_date}\n\n{}\
         total {total_amount}; rounding remainder {rounding_remainder}\n\n{claims}",
        format_table(["holder", ">balance", ">amount", "status", "reason"], payments)
    )
}
