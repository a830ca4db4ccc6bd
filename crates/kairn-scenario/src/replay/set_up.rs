//! The genesis of a replay's ledger, and the commands that prepare it for a scenario.

use kairn_protocol::{
    BatchId, Command, Digest, Genesis, MemberAdmission, Parameters, Principal, ReplicaId,
    ReplicaKey, SecretKey, TradeDate,
    limits::{MAX_BATCH_TRADES, MAX_CALENDAR_DAYS, MAX_GROUP_TRADES},
};
use rayon::prelude::*;

use super::options::ReplayOptions;
use crate::Scenario;

/// The date of every trade, on which the virtual clock starts.
pub(super) const TRADE_DATE: TradeDate = TradeDate(20_000);

/// Keys are fixed, so that every replay of a scenario computes the same digests.
pub(super) fn derive_key(role: &str, name: &str) -> SecretKey {
    SecretKey::from_seed(Digest::hash_value("kairn replay key", &(role, name)).0)
}

pub(super) fn build_genesis(
    scenario: &Scenario,
    options: ReplayOptions,
    key: &SecretKey,
) -> Genesis {
    Genesis {
        currency: scenario.settings.currency.clone(),
        rules_version: options.rules.version(),
        time_ms: TRADE_DATE.to_time_ms(),
        operator_key: derive_key("operator", "").public_key(),
        central_bank_key: derive_key("central bank", "").public_key(),
        replicas: vec![ReplicaKey { id: ReplicaId(1), key: key.public_key() }],
        // A row's time fixes its batch, so no quota may defer it.
        parameters: Parameters {
            max_batch_trades: MAX_BATCH_TRADES - MAX_GROUP_TRADES as u32,
            max_pending_trades: u64::MAX,
            retention_days: crate::scenario::MAX_SCENARIO_DAYS + 1,
            ..scenario.build_parameters(options.is_readmission_enabled)
        },
    }
}

pub(super) fn compute_close_time_ms(scenario: &Scenario, batch_id: BatchId) -> u64 {
    TRADE_DATE.to_time_ms() + batch_id.0 * scenario.settings.batch_interval_ms
}

/// Returns the commands that admit the members, list the instruments and open the balances.
pub(super) fn iter_set_up_commands(
    scenario: &Scenario,
) -> impl Iterator<Item = (Principal, Command)> {
    let admissions = scenario.members.par_iter().map(|member| MemberAdmission {
        bic: member.bic.clone(),
        key: derive_key("member", &member.bic).public_key(),
        recovery_key: derive_key("recovery", &member.bic).public_key(),
    });
    let operator_commands = [
        Command::AdmitIssuer { key: derive_key("depository", "").public_key() },
        Command::AdmitMembers(admissions.collect()),
        Command::SetSchedule { first_close_ms: compute_close_time_ms(scenario, BatchId::FIRST) },
    ];
    let agreements = scenario
        .iter_member_ids()
        .map(|member| (Principal::Member(member), scenario.build_agreements(member)));
    let period = (TRADE_DATE.to_time_ms(), MAX_CALENDAR_DAYS as u16);
    let calendar = scenario.settings.build_calendar(period, |time_ms| time_ms);
    (operator_commands.into_iter().chain(calendar).chain(scenario.build_listing_commands()))
        .map(|command| (Principal::Operator, command))
        .chain(agreements)
        .chain(std::iter::once(scenario).flat_map(Scenario::build_opening_deposits))
}
