//! A scenario without its trades, and the commands that set a network up for it.

use std::borrow::Cow;

use kairn_protocol::{
    Agreement, AgreementLimit, AgreementMode, AssetAmount, AssetId, BatchId, CHILD_ID_SEPARATOR,
    Command, Deposit, Instruction, IssuerId, MemberId, Parameters, Principal, SplitRequest,
    TradeDate, TradeId, TradeInstruction, TradeNumber, TradeReference, limits::MAX_COMMAND_ITEMS,
};
use serde::{Deserialize, Serialize};

/// The issuer of every instrument of a scenario: the first one that the operator admits.
pub const DEPOSITORY: IssuerId = IssuerId(1);

/// A run settles every batch up to its last row, so a Unix time must not pass as a `time_ms`.
pub(crate) const MAX_SCENARIO_DAYS: u16 = 3650;
const MAX_FUNDING_TIMEOUT_MS: u64 = 3_600_000;

/// The contents of `scenario.toml`. Other keys are ignored, because the format may gain keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Settings {
    pub currency: String,
    pub batch_interval_ms: u64,
    pub funding_timeout_ms: u64,
    /// The number of batches that run after the one that holds the last trade or event.
    pub drain_batches: u64,
    /// Of every member with every other.
    pub agreements: AgreementMode,
    /// The date from which `settlement_date` counts. Without it, that is today's UTC date.
    #[serde(with = "crate::calendar::toml_date", skip_serializing_if = "Option::is_none")]
    pub trade_date: Option<TradeDate>,
    /// The `time_ms` at which the trade date ends. Without it, that is `opening_ms`.
    pub cutoff_ms: Option<u64>,
    /// The `time_ms` at which the next date opens. Without it, the network has no calendar.
    pub opening_ms: Option<u64>,
}

impl Default for Settings {
    fn default() -> Self {
        let Parameters { batch_interval_ms, funding_timeout_ms, .. } = Parameters::default();
        Self {
            currency: "EUR".to_owned(),
            batch_interval_ms,
            funding_timeout_ms,
            drain_batches: 3,
            agreements: AgreementMode::Trusted,
            trade_date: None,
            cutoff_ms: None,
            opening_ms: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScenarioMember {
    pub bic: String,
    /// The cash cap of each batch authorisation. Without one, the member answers no funding call.
    pub batch_cash_limit: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Authorise(AssetAmount),
    Revoke(AssetId),
    Deposit(AssetAmount),
    Withdraw(AssetAmount),
    StopFunding,
    ResumeFunding,
}

/// A row of `events.csv` that concerns an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScenarioEvent {
    pub time_ms: u64,
    pub member: MemberId,
    pub action: Action,
}

impl ScenarioEvent {
    /// Returns the command and its signer, or `None` if the action only changes how the member
    /// answers funding calls.
    pub fn to_command(self) -> Option<(Principal, Command)> {
        let member = self.member;
        let command = match self.action {
            Action::Authorise(increment) => Command::Authorise(vec![increment]),
            Action::Revoke(asset) => Command::Revoke { asset },
            Action::Withdraw(withdrawal) => Command::Withdraw(withdrawal),
            Action::Deposit(AssetAmount { asset, amount }) => {
                let command = Command::Deposit(vec![Deposit { member, asset, amount }]);
                return Some((get_issuer(asset), command));
            }
            Action::StopFunding | Action::ResumeFunding => return None,
        };
        Some((Principal::Member(member), command))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TradeAction {
    Instruct(Instruction),
    /// `quantity` is that of the first child.
    Split {
        quantity: u64,
    },
}

/// A row of `events.csv` that holds, releases, cancels or splits a trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduledInstruction {
    pub time_ms: u64,
    pub member: MemberId,
    /// Of the submitted trade.
    pub trade_id: TradeId,
    /// Selects a descendant of that trade; see [`kairn_protocol::SplitChild::part`].
    pub part: Option<u16>,
    pub action: TradeAction,
}

impl ScheduledInstruction {
    pub fn new(
        time_ms: u64,
        member: MemberId,
        trade_id: TradeId,
        instruction: Instruction,
    ) -> Self {
        Self { time_ms, member, trade_id, part: None, action: TradeAction::Instruct(instruction) }
    }

    pub(crate) fn is_split(&self) -> bool {
        matches!(self.action, TradeAction::Split { .. })
    }

    /// Returns the command of rules 6. `number` is that of the named trade, if the ledger has accepted it.
    pub fn to_command(self, trade_date: TradeDate, number: Option<TradeNumber>) -> Command {
        // No trade has this number.
        let trade = number.unwrap_or(TradeNumber(0));
        let instruction = match self.action {
            TradeAction::Split { quantity } => {
                return Command::SplitTrades(vec![SplitRequest { trade, quantity }]);
            }
            TradeAction::Instruct(Instruction::Hold) => TradeInstruction::Hold,
            TradeAction::Instruct(Instruction::Release) => {
                TradeInstruction::Release { accepted_terms: None }
            }
            TradeAction::Instruct(Instruction::Cancel) => TradeInstruction::Cancel,
        };
        let reference = match (number, self.part) {
            (None, None) => TradeReference::Id(trade_date, self.trade_id),
            _ => TradeReference::Number(trade),
        };
        Command::InstructTrades(vec![(reference, instruction)])
    }
}

/// Returns the id of a submitted trade, or of its descendant with `part`.
pub(crate) fn format_trade_id(trade_id: &TradeId, part: Option<u16>) -> Cow<'_, str> {
    match part {
        None => trade_id.as_str().into(),
        Some(part) => format!("{trade_id}{CHILD_ID_SEPARATOR}{part}").into(),
    }
}

fn get_issuer(asset: AssetId) -> Principal {
    Principal::Issuer(if asset == AssetId::CASH { IssuerId::CENTRAL_BANK } else { DEPOSITORY })
}

/// Returns the fewest commands of the issuers that credit `deposits`.
pub fn build_deposit_commands(deposits: &[Deposit]) -> Vec<(Principal, Command)> {
    let (cash, securities): (Vec<Deposit>, Vec<Deposit>) =
        deposits.iter().partition(|deposit| deposit.asset == AssetId::CASH);
    cash.chunks(MAX_COMMAND_ITEMS)
        .chain(securities.chunks(MAX_COMMAND_ITEMS))
        .map(|deposits| (get_issuer(deposits[0].asset), Command::Deposit(deposits.into())))
        .collect()
}

/// Everything about a period of trading but its trades.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Scenario {
    pub settings: Settings,
    /// Indexed by [`MemberId`].
    pub members: Vec<ScenarioMember>,
    /// The ISIN at index `i` is [`AssetId`] `i + 1`.
    pub isins: Vec<String>,
    /// Non-zero amounts, within each asset's maximum supply.
    pub opening_balances: Vec<Deposit>,
    /// In time order.
    pub events: Vec<ScenarioEvent>,
    /// In time order. Their order among `events` changes no result.
    pub instructions: Vec<ScheduledInstruction>,
}

impl Scenario {
    /// Returns the batch that collects at `time_ms`.
    pub fn compute_batch_id(&self, time_ms: u64) -> BatchId {
        BatchId(time_ms / self.settings.batch_interval_ms + 1)
    }

    /// Returns the last batch of the run, drain included.
    pub fn compute_last_batch(&self, last_trade_time_ms: Option<u64>) -> BatchId {
        let last_time_ms = last_trade_time_ms
            .max(self.events.last().map(|event| event.time_ms))
            .max(self.instructions.last().map(|instruction| instruction.time_ms));
        let last_active = self.compute_batch_id(last_time_ms.unwrap_or(0));
        BatchId(last_active.0.saturating_add(self.settings.drain_batches))
    }

    pub fn build_parameters(&self, is_readmission_enabled: bool) -> Parameters {
        let Settings { batch_interval_ms, funding_timeout_ms, .. } = self.settings;
        let defaults = Parameters::default();
        Parameters {
            batch_interval_ms,
            funding_timeout_ms: funding_timeout_ms.clamp(1, MAX_FUNDING_TIMEOUT_MS),
            is_readmission_enabled,
            max_clock_step_ms: defaults.max_clock_step_ms.max(batch_interval_ms.saturating_mul(2)),
            ..defaults
        }
    }

    /// Returns the operator's commands that list every instrument under [`DEPOSITORY`]. They must
    /// apply in this order.
    pub fn build_listing_commands(&self) -> Vec<Command> {
        let build_command =
            |isins: &[String]| Command::ListInstruments { issuer: DEPOSITORY, isins: isins.into() };
        self.isins.chunks(MAX_COMMAND_ITEMS).map(build_command).collect()
    }

    /// Returns the issuers' commands that credit the opening balances.
    pub fn build_opening_deposits(&self) -> Vec<(Principal, Command)> {
        build_deposit_commands(&self.opening_balances)
    }

    /// Returns `member`'s command that takes trades from every other member, without limit.
    pub fn build_agreements(&self, member: MemberId) -> Command {
        let submitters = self.iter_member_ids().filter(|submitter| *submitter != member);
        let limit = AgreementLimit::new(self.settings.agreements, None);
        Command::SetAgreements(submitters.map(|submitter| Agreement { submitter, limit }).collect())
    }

    pub fn iter_member_ids(&self) -> impl Iterator<Item = MemberId> + use<> {
        (0..self.members.len() as u16).map(MemberId)
    }

    /// Returns the currency code followed by the ISINs: a list indexed by [`AssetId`].
    pub(crate) fn list_asset_names(&self) -> Vec<String> {
        std::iter::once(&self.settings.currency).chain(&self.isins).cloned().collect()
    }

    pub(crate) fn list_bics(&self) -> Vec<String> {
        self.members.iter().map(|member| member.bic.clone()).collect()
    }
}
