//! Loads and validates every file of a scenario directory but `trades.csv`.

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
    sync::Arc,
};

use fixedbitset::FixedBitSet;
use kairn_protocol::{
    AssetAmount, AssetId, CHILD_ID_SEPARATOR, DAY_MS, Deposit, Instruction, MemberId, ParseError,
    TradeId, is_valid_bic,
    limits::{MAX_AMOUNT, MAX_INSTRUMENTS, MAX_MEMBERS},
    parse_amount, parse_bic, parse_currency, parse_isin,
};
use kairn_table::{InputError, Row, Table};

use crate::{
    Action, Scenario, ScenarioEvent, ScenarioMember, ScheduledInstruction, Settings, TradeAction,
    name_index::NameIndex, scenario::MAX_SCENARIO_DAYS,
};

impl Scenario {
    /// Loads the scenario in `directory`. A [`crate::TradeReader`] streams its trades.
    pub fn load(directory: &Path) -> Result<Self, InputError> {
        let mut scenario = Self {
            settings: read_settings(&directory.join("scenario.toml"))?,
            members: read_members(&directory.join("members.csv"))?,
            isins: read_instruments(&directory.join("instruments.csv"))?,
            ..Self::default()
        };
        let names = Arc::new(NameIndex::new(&scenario));
        scenario.opening_balances =
            read_balances(&directory.join("balances.csv"), &scenario, Arc::clone(&names))?;
        if let Some(events_path) = find_events_file(directory)? {
            (scenario.events, scenario.instructions) = read_events(&events_path, &names)?;
        }
        Ok(scenario)
    }
}

/// The file is optional, so `Events.csv` or a dangling link must not count as its absence.
fn find_events_file(directory: &Path) -> Result<Option<PathBuf>, InputError> {
    let path = directory.join("events.csv");
    if path.symlink_metadata().is_ok() {
        return Ok(Some(path));
    }
    let mut entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    match entries.find(|entry| entry.file_name().eq_ignore_ascii_case("events.csv")) {
        Some(entry) => Err(InputError::new(entry.path().display(), None, "rename it events.csv")),
        None => Ok(None),
    }
}

fn read_settings(path: &Path) -> Result<Settings, InputError> {
    let text = std::fs::read_to_string(path)
        .map_err(|error| InputError::new(path.display(), None, error))?;
    let build_error = |offset: Option<usize>, cause: &str| {
        let line = offset.map(|offset| text.bytes().take(offset).filter(|byte| *byte == b'\n'));
        InputError::new(path.display(), line.map(|breaks| breaks.count() as u64 + 1), cause)
    };
    let settings: Settings = toml::from_str(&text)
        .map_err(|error| build_error(error.span().map(|span| span.start), error.message()))?;
    if let Err(error) = parse_currency(&settings.currency) {
        return Err(build_error(text.find("currency"), &format!("currency {error}")));
    }
    if !(1..=DAY_MS).contains(&settings.batch_interval_ms) {
        let cause = "batch_interval_ms must be from 1 to 86400000";
        return Err(build_error(text.find("batch_interval_ms"), cause));
    }
    settings
        .validate_day()
        .map_err(|(key, predicate)| build_error(text.find(key), &format!("{key} {predicate}")))?;
    Ok(settings)
}

/// The values of a table's first column, which must be valid, distinct and not too many.
struct KeyColumn {
    seen: HashSet<String>,
    /// Returns a key's normal form.
    parse_key: fn(&str) -> Result<&str, ParseError>,
    max_count: usize,
}

impl KeyColumn {
    fn read_key(&mut self, row: Row) -> Result<String, InputError> {
        let key = row.get_text(0)?;
        if !self.seen.insert(row.parse_field(0, self.parse_key)?.to_owned()) {
            Err(row.build_field_error(0, "is listed twice"))
        } else if self.seen.len() > self.max_count {
            Err(row.build_error(format!("the file has more than {} rows", self.max_count)))
        } else {
            Ok(key.to_owned())
        }
    }
}

fn read_members(path: &Path) -> Result<Vec<ScenarioMember>, InputError> {
    let mut table =
        Table::open(path, &["member", "batch_cash_limit"], &[], |texts| is_valid_bic(&texts[0]))?;
    let mut bics = KeyColumn { seen: HashSet::new(), parse_key: parse_bic, max_count: MAX_MEMBERS };
    let mut members = Vec::new();
    while let Some(row) = table.read_row()? {
        let bic = bics.read_key(row)?;
        members.push(ScenarioMember { bic, batch_cash_limit: row.parse_optional_amount(1)? });
    }
    if members.is_empty() {
        return Err(InputError::new(path.display(), Some(1), "no member follows the header"));
    }
    Ok(members)
}

fn read_instruments(path: &Path) -> Result<Vec<String>, InputError> {
    let mut table = Table::open(path, &["isin"], &[], |_| false)?;
    let mut column =
        KeyColumn { seen: HashSet::new(), parse_key: parse_isin, max_count: MAX_INSTRUMENTS };
    let mut isins = Vec::new();
    while let Some(row) = table.read_row()? {
        isins.push(column.read_key(row)?);
    }
    Ok(isins)
}

fn read_member(row: Row, column: usize, names: &NameIndex) -> Result<MemberId, InputError> {
    let member = names.find_member(row.get_bytes(column));
    member.ok_or_else(|| row.build_field_error(column, "is not in members.csv"))
}

fn read_asset(row: Row, column: usize, names: &NameIndex) -> Result<AssetId, InputError> {
    let predicate = "is neither the currency nor in instruments.csv";
    names.find_asset(row.get_bytes(column)).ok_or_else(|| row.build_field_error(column, predicate))
}

pub(crate) fn describe_time_order(previous_time_ms: u64) -> String {
    format!("is below the previous row's {previous_time_ms}; rows must be in time order")
}

/// Returns whether `texts` start with a `time_ms`, and have the next two columns too.
pub(crate) fn is_timed_row(texts: &[String]) -> bool {
    parse_amount(&texts[0]).is_ok() && texts[1..3].iter().all(|text| !text.is_empty())
}

/// Parses `time_ms`, the first column.
#[inline]
pub(crate) fn read_time_ms(row: Row, previous_time_ms: u64) -> Result<u64, InputError> {
    let time_ms = row.parse_amount(0)?;
    if time_ms < previous_time_ms {
        return Err(row.build_field_error(0, describe_time_order(previous_time_ms)));
    }
    if time_ms > u64::from(MAX_SCENARIO_DAYS) * DAY_MS {
        let predicate = "is more than ten years; count from the start of the scenario";
        return Err(row.build_field_error(0, predicate));
    }
    Ok(time_ms)
}

fn read_balances(
    path: &Path,
    scenario: &Scenario,
    names: Arc<NameIndex>,
) -> Result<Vec<Deposit>, InputError> {
    let table = Table::open(path, &["member", "asset", "amount"], &[], |_| false)?;
    let blocks = table.parse_in_parallel(move |row, _| {
        let (member, asset) = (read_member(row, 0, &names)?, read_asset(row, 1, &names)?);
        Ok((Deposit { member, asset, amount: row.parse_amount(2)? }, row.get_line()))
    });
    let asset_count = scenario.isins.len() + 1;
    let mut supplies = vec![0u64; asset_count];
    let mut listed_assets = vec![FixedBitSet::with_capacity(asset_count); scenario.members.len()];
    let mut balances = Vec::new();
    for block in blocks {
        for (deposit @ Deposit { member, asset, amount }, line) in block.values {
            let build_error = |predicate: &str| {
                let name = &scenario.list_asset_names()[asset.to_index()];
                InputError::new(path.display(), Some(line), format!("asset {name:?} {predicate}"))
            };
            if listed_assets[member.to_index()].put(asset.to_index()) {
                let bic = &scenario.members[member.to_index()].bic;
                return Err(build_error(&format!("is listed twice for member {bic}")));
            }
            supplies[asset.to_index()] += amount;
            if supplies[asset.to_index()] > MAX_AMOUNT {
                return Err(build_error("has a total supply above 2^63 - 1"));
            }
            balances.extend((amount > 0).then_some(deposit));
        }
        block.error.map_or(Ok(()), Err)?;
    }
    Ok(balances)
}

fn read_instruction(
    row: Row,
    names: &NameIndex,
    time_ms: u64,
    action: TradeAction,
) -> Result<ScheduledInstruction, InputError> {
    if matches!(action, TradeAction::Instruct(_))
        && row.parse_optional_amount(4)?.is_some_and(|amount| amount > 0)
    {
        return Err(
            row.build_field_error(4, "is not empty or 0; the action concerns the whole trade")
        );
    }
    let child_id =
        str::from_utf8(row.get_bytes(5)).ok().and_then(|it| it.split_once(CHILD_ID_SEPARATOR));
    let child_id = child_id.and_then(|(id, part)| Some((id.as_bytes(), Some(part.parse().ok()?))));
    let (id_bytes, part) = child_id.unwrap_or((row.get_bytes(5), None));
    let trade_id = TradeId::new(id_bytes).ok_or_else(|| match row.has_column(5) {
        true => row.build_field_error(5, "does not have 1 to 52 printable ASCII characters"),
        false => row.build_field_error(1, "needs a column trade_id"),
    })?;
    Ok(ScheduledInstruction {
        time_ms,
        member: read_member(row, 2, names)?,
        trade_id,
        part,
        action,
    })
}

fn read_events(
    path: &Path,
    names: &NameIndex,
) -> Result<(Vec<ScenarioEvent>, Vec<ScheduledInstruction>), InputError> {
    let columns = ["time_ms", "action", "member", "asset", "amount"];
    let mut table = Table::open(path, &columns, &["trade_id"], is_timed_row)?;
    let (mut events, mut instructions, mut time_ms) = (Vec::new(), Vec::new(), 0);
    while let Some(row) = table.read_row()? {
        time_ms = read_time_ms(row, time_ms)?;
        let name = row.get_text(1)?.to_ascii_lowercase();
        let trade_action = match name.as_str() {
            "hold" => Some(TradeAction::Instruct(Instruction::Hold)),
            "release" => Some(TradeAction::Instruct(Instruction::Release)),
            "cancel" => Some(TradeAction::Instruct(Instruction::Cancel)),
            "split" => Some(TradeAction::Split { quantity: row.parse_amount(4)? }),
            _ => None,
        };
        if let Some(action) = trade_action {
            instructions.push(read_instruction(row, names, time_ms, action)?);
            continue;
        }
        let read_asset_amount =
            || Ok(AssetAmount { asset: read_asset(row, 3, names)?, amount: row.parse_amount(4)? });
        let action = match name.as_str() {
            "authorise" => Action::Authorise(read_asset_amount()?),
            "revoke" if row.parse_optional_amount(4)?.is_some_and(|amount| amount > 0) => {
                return Err(
                    row.build_field_error(4, "is not empty or 0; revoke ends the whole cap")
                );
            }
            "revoke" => Action::Revoke(read_asset(row, 3, names)?),
            "deposit" => Action::Deposit(read_asset_amount()?),
            "withdraw" => Action::Withdraw(read_asset_amount()?),
            "stop_funding" => Action::StopFunding,
            "resume_funding" => Action::ResumeFunding,
            _ => {
                let predicate = "is not authorise, revoke, deposit, withdraw, stop_funding, \
                    resume_funding, hold, release, cancel or split";
                return Err(row.build_field_error(1, predicate));
            }
        };
        events.push(ScenarioEvent { time_ms, member: read_member(row, 2, names)?, action });
    }
    Ok((events, instructions))
}
