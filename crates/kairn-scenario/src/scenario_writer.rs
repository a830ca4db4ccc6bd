//! Writes a scenario directory.

use std::{fs, io, path::Path};

use kairn_protocol::{AssetAmount, AssetId, Deposit, Instruction, TradeDate, TradeKind};

use crate::{
    Action, OutputError, Scenario, ScenarioRow, ScheduledTrade, TradeAction, TradeRecordRow,
    results::{Names, TableWriter},
    scenario::format_trade_id,
};

/// Writes `scenario` and `rows` into a directory that is empty or absent, and returns the numbers of
/// rows of `trades.csv` and `events.csv`. It streams `rows`, which replace the scenario's own events
/// and instructions, and omits the rejected ones. Rows may have optional terms only if the scenario has a
/// `trade_date`.
///
/// `scenario.toml` is written last, so an interrupted run leaves no valid scenario.
pub fn write_scenario(
    directory: &Path,
    scenario: &Scenario,
    rows: impl Iterator<Item = ScenarioRow>,
) -> Result<(u64, u64), OutputError> {
    if directory.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
        let source = io::Error::other("it is not empty; choose another directory");
        return Err(OutputError { path: directory.into(), source });
    }
    let names = Names::new(scenario);
    write_opening_state(directory, scenario, &names)?;
    let mut header = "time_ms,trade_id,submitter,buyer,seller,isin,quantity,amount,hold".to_owned();
    let trade_date = scenario.settings.trade_date;
    header.extend(trade_date.map(|_| ",settlement_date,kind,after,allows_partial"));
    let mut trades = TableWriter::create(directory, "trades.csv", &header)?;
    let header = "time_ms,action,member,asset,amount,trade_id";
    let mut events = TableWriter::create(directory, "events.csv", header)?;
    let (mut trade_count, mut event_count) = (0, 0);
    for row in rows {
        let time_ms = row.get_time_ms();
        let (action, member, asset, amount, trade_id) = match row {
            ScenarioRow::Trade(TradeRecordRow::Rejected(_)) => continue,
            ScenarioRow::Trade(TradeRecordRow::Valid(trade)) => {
                write_trade(trades.push_integer(time_ms), &trade, &names, trade_date)?;
                trade_count += 1;
                continue;
            }
            ScenarioRow::Instruction(it) => {
                let (action, amount) = match it.action {
                    TradeAction::Instruct(Instruction::Hold) => ("hold", 0),
                    TradeAction::Instruct(Instruction::Release) => ("release", 0),
                    TradeAction::Instruct(Instruction::Cancel) => ("cancel", 0),
                    TradeAction::Split { quantity } => ("split", quantity),
                };
                (
                    action,
                    it.member,
                    None,
                    amount,
                    format_trade_id(&it.trade_id, it.part).into_owned(),
                )
            }
            ScenarioRow::Event(event) => {
                let split = |AssetAmount { asset, amount }| (Some(asset), amount);
                let (action, (asset, amount)) = match event.action {
                    Action::Authorise(increment) => ("authorise", split(increment)),
                    Action::Revoke(asset) => ("revoke", (Some(asset), 0)),
                    Action::Deposit(deposit) => ("deposit", split(deposit)),
                    Action::Withdraw(withdrawal) => ("withdraw", split(withdrawal)),
                    Action::StopFunding => ("stop_funding", (None, 0)),
                    Action::ResumeFunding => ("resume_funding", (None, 0)),
                };
                (action, event.member, asset, amount, String::new())
            }
        };
        events.push_integer(time_ms).push_name(action).push_name(names.get_bic(member));
        events.push_name(asset.map_or("", |asset| names.get_asset_name(asset)));
        events.push_integer(amount);
        events.push_text(trade_id.as_bytes()).end_row()?;
        event_count += 1;
    }
    trades.finish()?;
    events.finish()?;
    let path = directory.join("scenario.toml");
    let settings = toml::to_string(&scenario.settings).map_err(io::Error::other);
    let result = settings.and_then(|text| fs::write(&path, text));
    result.map_err(|source| OutputError { path, source })?;
    Ok((trade_count, event_count))
}

#[inline]
fn write_trade(
    row: &mut TableWriter,
    trade: &ScheduledTrade,
    names: &Names,
    trade_date: Option<TradeDate>,
) -> Result<(), OutputError> {
    let terms = trade.terms.to_trade(trade.submitter, Default::default());
    row.push_text(trade.trade_id.as_bytes());
    for member in [trade.submitter, terms.buyer, terms.seller] {
        row.push_name(names.get_bic(member));
    }
    let is_payment = terms.instrument == AssetId::CASH;
    row.push_name(if is_payment { "" } else { names.get_asset_name(terms.instrument) });
    row.push_integer(terms.quantity).push_integer(terms.amount);
    row.push_name(if trade.is_held { "true" } else { "" });
    let Some(trade_date) = trade_date else {
        assert!(trade.optional_terms.is_plain(), "optional terms need a trade_date");
        return row.end_row();
    };
    let terms = trade.optional_terms.to_optional_terms(trade_date).unwrap_or_default();
    row.push_name(&terms.settlement_date.map(|date| date.to_string()).unwrap_or_default());
    row.push_name(match terms.kind {
        TradeKind::Dvp => "",
        TradeKind::Free => "free",
        TradeKind::Payment => "payment",
    });
    row.push_text(terms.after.as_ref().map_or(&[], |(_, trade_id)| trade_id.as_bytes()));
    row.push_name(if terms.allows_partial { "true" } else { "" }).end_row()
}

fn write_opening_state(
    directory: &Path,
    scenario: &Scenario,
    names: &Names,
) -> Result<(), OutputError> {
    let mut members = TableWriter::create(directory, "members.csv", "member,batch_cash_limit")?;
    for member in &scenario.members {
        let limit = member.batch_cash_limit.map(|limit| limit.to_string());
        members.push_name(&member.bic).push_name(&limit.unwrap_or_default()).end_row()?;
    }
    let mut instruments = TableWriter::create(directory, "instruments.csv", "isin")?;
    scenario.isins.iter().try_for_each(|isin| instruments.push_name(isin).end_row())?;
    let mut balances = TableWriter::create(directory, "balances.csv", "member,asset,amount")?;
    for &Deposit { member, asset, amount } in &scenario.opening_balances {
        balances.push_name(names.get_bic(member)).push_name(names.get_asset_name(asset));
        balances.push_integer(amount).end_row()?;
    }
    [members, instruments, balances].into_iter().try_for_each(TableWriter::finish)
}
