//! The operator and the issuers, who set a new network up as a real one would be.
//!
//! Provisioning uses fixed sequences, so it can run again after an interruption and applies nothing
//! twice.

use std::{cell::Cell, time::Duration};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use kairn_client::Client;
use kairn_protocol::*;
use serde::{Deserialize, Serialize};

use crate::{Exchange, RunPlan, clock::RunClock, driver::*, record::Recorder};

/// The number of deposit commands, of up to 16,384 balances each, that one issuer has in flight.
const DEPOSIT_PIPELINE_DEPTH: usize = 8;
const SIGNERS: [(&str, Principal); 3] = [
    (OPERATOR, Principal::Operator),
    (CENTRAL_BANK, Principal::Issuer(IssuerId::CENTRAL_BANK)),
    (DEPOSITORY, Principal::Issuer(kairn_scenario::DEPOSITORY)),
];

/// The contents of `admissions.toml`: the public keys that the operator admits.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Admissions {
    pub depository_key: PublicKey,
    pub auditor_key: PublicKey,
    pub members: Vec<MemberAdmission>,
}

impl kairn_api::Validate for Admissions {
    /// The ledger validates each admission.
    fn validate(&self) -> Result<(), String> {
        Ok(())
    }
}

pub struct Authorities {
    /// The principal, the client and the last used sequence of each of [`SIGNERS`].
    signers: Vec<(Principal, Client, Cell<u64>)>,
    recorder: Recorder,
}

impl Authorities {
    pub fn new(driver: &dyn Driver, recorder: Recorder) -> Result<Self> {
        let signers = SIGNERS.iter().map(|&(role, principal)| {
            Ok((principal, driver.create_endpoint(Host::Role(role))?.create_client(), Cell::new(0)))
        });
        Ok(Self { signers: signers.collect::<Result<_>>()?, recorder })
    }

    /// Returns the issuer of a deposit's asset, and otherwise the operator.
    fn get_signer(&self, command: &Command) -> &(Principal, Client, Cell<u64>) {
        let asset = match command {
            Command::Deposit(rows) => rows[0].asset,
            Command::DepositOnce(rows) => rows[0].deposit.asset,
            _ => return &self.signers[0],
        };
        &self.signers[if asset == AssetId::CASH { 1 } else { 2 }]
    }

    /// Signs `command` with its signer's next sequence, and records its final outcome.
    pub async fn submit_command(&self, command: Command) -> Result<Outcome> {
        let (signer, client, sequence) = self.get_signer(&command);
        sequence.update(|sequence| sequence + 1);
        let signed = SignedCommand::sign(
            client.network_id(),
            *signer,
            sequence.get(),
            &command,
            client.key(),
        );
        let outcome = client.submit(signed).await?;
        let exchange =
            Exchange::Command { member: None, key: None, command, outcome: outcome.clone() };
        self.recorder.record_event(exchange);
        Ok(outcome)
    }

    /// Like [`Self::submit_command`], but fails unless the command applies or a later one replaced it.
    pub async fn execute_command(&self, command: Command) -> Result<()> {
        let signer = self.get_signer(&command).0;
        match self.submit_command(command).await? {
            Outcome::Applied(_) | Outcome::Rejected(Rejection::Superseded) => Ok(()),
            Outcome::Rejected(cause) => bail!("a command of {signer} was rejected: {cause}"),
            Outcome::Refused(cause) => bail!("a command of {signer} was refused: {cause}"),
        }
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
            Command::AdmitMembers(admissions.members),
        ];
        commands.extend(plan.scenario.build_listing_commands());
        self.execute_first_commands(commands, 1).await?;
        let mut deposits = [Vec::new(), Vec::new()];
        for (signer, command) in plan.scenario.build_opening_deposits() {
            deposits[usize::from(signer == SIGNERS[1].1)].push(command);
        }
        let credits = deposits.map(|it| self.execute_first_commands(it, DEPOSIT_PIPELINE_DEPTH));
        try_join_all(credits).await.map(drop)
    }

    /// Applies one signer's `commands` with the sequences from 1 on, `depth` at a time.
    async fn execute_first_commands(&self, commands: Vec<Command>, depth: usize) -> Result<()> {
        let Some((_, client, sequence)) = commands.first().map(|it| self.get_signer(it)) else {
            return Ok(());
        };
        // An earlier attempt had answers to all but its last `depth` commands.
        sequence.set((client.get_identity().await?.next_sequence - 1).saturating_sub(depth as u64));
        let remaining = stream::iter(commands.into_iter().skip(sequence.get() as usize));
        remaining.map(|command| self.execute_command(command)).buffered(depth).try_collect().await
    }

    /// Sets the schedule so that the run's time 0 is `start_delay` from now.
    pub async fn start_schedule(&self, plan: &RunPlan, start_delay: Duration) -> Result<RunClock> {
        let start_time_ms = self.recorder.get_time_us() / 1000 + start_delay.as_millis() as u64;
        let first_close_ms = start_time_ms + plan.compute_first_close_ms();
        self.execute_command(Command::SetSchedule { first_close_ms }).await?;
        Ok(self.recorder.clock.with_start_time(start_time_ms))
    }
}
