//! The operator and the issuers, who set a new network up as a real one would be.
//!
//! Provisioning uses fixed sequences, so it can run again after an interruption and applies nothing
//! twice.

use std::{cell::Cell, time::Duration};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use kairn_client::{Client, ClientError};
use kairn_protocol::*;
use serde::{Deserialize, Serialize};

use crate::{Exchange, RunPlan, clock::RunClock, driver::*, record::Recorder};

/// The number of deposit commands, of up to 16,384 balances each, that one issuer has in flight.
const DEPOSIT_PIPELINE_DEPTH: usize = 8;
/// Longer than any run.
const CALENDAR_DAY_COUNT: u16 = 10;

/// The contents of `admissions.toml`: the public keys that the operator admits.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Admissions {
    pub depository_key: PublicKey,
    pub auditor_key: PublicKey,
    pub members: Vec<MemberAdmission>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gateways: Vec<GatewayInfo>,
}

impl kairn_api::Validate for Admissions {
    /// The ledger validates each admission.
    fn validate(&self) -> Result<(), String> {
        Ok(())
    }
}

pub struct Authorities {
    /// Of the operator, the central bank and the depository.
    clients: [Client; 3],
    recorder: Recorder,
    /// Whether a restore may strike. A deposit without a reference could not be repeated after it.
    pub may_be_restored: Cell<bool>,
}

impl Authorities {
    pub fn new(driver: &dyn Driver, recorder: Recorder) -> Result<Self> {
        let connect = |role| driver.create_endpoint(Host::Role(role)).map(|it| it.create_client());
        let clients = [connect(OPERATOR)?, connect(CENTRAL_BANK)?, connect(DEPOSITORY)?];
        Ok(Self { clients, recorder, may_be_restored: false.into() })
    }

    /// Returns the issuer of a deposit's asset, and otherwise the operator.
    fn get_client(&self, command: &Command) -> &Client {
        let asset = match command {
            Command::Deposit(rows) => rows[0].asset,
            Command::DepositOnce(rows) => rows[0].deposit.asset,
            Command::ServiceAssets { assets, .. } => assets[0],
            _ => return &self.clients[0],
        };
        &self.clients[if asset == AssetId::CASH { 1 } else { 2 }]
    }

    /// Signs `command` with `sequence`, or else with a free one, and records its final outcome.
    pub async fn submit_command(&self, command: Command, sequence: Option<u64>) -> Result<Outcome> {
        let client = self.get_client(&command);
        let mut repeated_epoch = HistoryEpochId(0);
        let result = match sequence {
            Some(sequence) => client.execute_with_sequence(&command, sequence).await,
            None => loop {
                match client.execute(&command).await {
                    // A restore rejects a command that was in flight, and its sender repeats it.
                    Err(ClientError::Rejected(Rejection::WrongHistoryEpoch)) => {
                        let network = client.get_network().await?;
                        let epoch = network.epochs.last().map_or(repeated_epoch, |it| it.id);
                        ensure!(
                            epoch != repeated_epoch,
                            "{command:?} got WrongHistoryEpoch, but the epoch is still {epoch:?}"
                        );
                        repeated_epoch = epoch;
                    }
                    result => break result,
                }
            },
        };
        let outcome = match result {
            Err(ClientError::Rejected(rejection)) => Outcome::Rejected(rejection),
            result => Outcome::Applied(result?),
        };
        let exchange =
            Exchange::Command { member: None, key: None, command, outcome: outcome.clone() };
        self.recorder.record_event(exchange);
        Ok(outcome)
    }

    /// Like [`Self::submit_command`], but fails unless the command applies or a later one replaced it.
    pub async fn execute_command(&self, command: Command) -> Result<()> {
        require_applied(self.submit_command(command, None).await?)
    }

    /// Admits every principal, lists the instruments and credits the opening balances.
    pub async fn provision_ledger(&self, plan: &RunPlan, admissions: Admissions) -> Result<()> {
        let (key_count, member_count) = (admissions.members.len(), plan.scenario.members.len());
        ensure!(
            key_count == member_count,
            "the plan has {member_count} members, but the network has {key_count}"
        );
        let mut commands = vec![
            Command::SetParameters(plan.parameters.clone()),
            Command::AdmitIssuer { key: admissions.depository_key },
            Command::AdmitAuditor { key: admissions.auditor_key },
        ];
        // A member then finds the gateways at its first connection.
        commands.extend(admissions.gateways.into_iter().map(Command::SetGateway));
        commands.push(Command::AdmitMembers(admissions.members));
        commands.extend(plan.scenario.build_listing_commands());
        self.execute_first_commands(commands, 1).await?;
        let mut deposits = [Vec::new(), Vec::new()];
        for (signer, command) in plan.scenario.build_opening_deposits() {
            deposits[usize::from(signer == Principal::Issuer(IssuerId::CENTRAL_BANK))]
                .push(command);
        }
        let credits = deposits.map(|it| self.execute_first_commands(it, DEPOSIT_PIPELINE_DEPTH));
        try_join_all(credits).await.map(drop)
    }

    /// Applies one signer's `commands` with the sequences from 1 on, `depth` at a time.
    async fn execute_first_commands(&self, commands: Vec<Command>, depth: usize) -> Result<()> {
        let Some(client) = commands.first().map(|it| self.get_client(it)) else { return Ok(()) };
        // An earlier attempt had answers to all but its last `depth` commands.
        let used_count = client.get_identity().await?.next_sequence as usize - 1;
        let remaining = stream::iter((1..).zip(commands).skip(used_count.saturating_sub(depth)));
        let execute =
            async |(sequence, it)| require_applied(self.submit_command(it, Some(sequence)).await?);
        remaining.map(execute).buffered(depth).try_collect().await
    }

    /// Sets the calendar and the schedule so that the run's time 0 is `start_delay` from now.
    pub async fn start_schedule(&self, plan: &RunPlan, start_delay: Duration) -> Result<RunClock> {
        let start_time_ms = self.recorder.get_time_us() / 1000 + start_delay.as_millis() as u64;
        let scale_time_ms = |time_ms| plan.scale_time_us(time_ms * 1000).div_ceil(1000);
        let period = (start_time_ms, CALENDAR_DAY_COUNT);
        if let Some(calendar) = plan.scenario.settings.build_calendar(period, scale_time_ms) {
            self.execute_command(calendar).await?;
        }
        let first_close_ms = start_time_ms + plan.compute_first_close_ms();
        self.execute_command(Command::SetSchedule { first_close_ms }).await?;
        Ok(self.recorder.clock.with_start_time(start_time_ms))
    }
}

fn require_applied(outcome: Outcome) -> Result<()> {
    match outcome {
        Outcome::Rejected(cause) if cause != Rejection::Superseded => {
            bail!("a command of the operator or an issuer was rejected: {cause}")
        }
        _ => Ok(()),
    }
}
