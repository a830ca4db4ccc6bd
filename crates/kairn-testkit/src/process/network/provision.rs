//! Sets a new network up with the operator's and the issuers' commands, as a real one would be.
//!
//! The commands have fixed sequences, so an interrupted provisioning can run again and applies
//! nothing twice.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use kairn_client::Client;
use kairn_protocol::{Command, IssuerId, Outcome, Principal, SignedCommand};

use super::{
    NetworkLayout, ReplicaMonitor,
    create::Admissions,
    fetch_current_status,
    layout::{CENTRAL_BANK, DEPOSITORY, OPERATOR},
};
use crate::process::{
    RunPlan,
    clock::{RunClock, get_unix_time},
};

/// The number of deposit commands, of up to 16,384 balances each, that one issuer has in flight.
const DEPOSIT_PIPELINE_DEPTH: usize = 8;

/// The clients of the central bank and the depository, with each one's next sequence.
pub struct Issuers {
    issuers: [(Client, parking_lot::Mutex<u64>); 2],
}

impl Issuers {
    /// Signs `command` with the next sequence, and waits for its final outcome.
    pub async fn execute_command(&self, signer: Principal, command: &Command) -> Result<Outcome> {
        let (client, next_sequence) =
            &self.issuers[usize::from(signer != Principal::Issuer(IssuerId::CENTRAL_BANK))];
        let submission = {
            let mut next_sequence = next_sequence.lock();
            let sequence = *next_sequence;
            *next_sequence += 1;
            client.submit_without_timeout(sign_command(client, signer, sequence, command))
        };
        Ok(submission.await?)
    }
}

pub struct Provisioner<'a> {
    layout: &'a NetworkLayout,
    plan: &'a RunPlan,
    operator: Client,
}

impl<'a> Provisioner<'a> {
    /// Returns once every replica serves.
    pub async fn connect(layout: &'a NetworkLayout, plan: &'a RunPlan) -> Result<Self> {
        let operator = layout.create_role_client(OPERATOR)?;
        let monitor = ReplicaMonitor::new(operator.clone());
        tokio::select! {
            result = monitor.wait_until_healthy() => result?,
            error = monitor.wait_for_mixed_data() => return Err(error),
        }
        Ok(Self { layout, plan, operator })
    }

    /// Returns whether the last step, [`Self::start_schedule`], has been applied.
    pub async fn is_schedule_set(&self) -> Result<bool> {
        Ok(fetch_current_status(&self.operator).await?.pipeline.next_close_ms.is_some())
    }

    /// Admits every principal, lists the instruments and credits the opening balances.
    pub async fn provision_ledger(&self) -> Result<Issuers> {
        let admissions: Admissions = kairn_api::load_toml(&self.layout.get_admissions_file())?;
        let (key_count, member_count) =
            (admissions.members.len(), self.plan.scenario.members.len());
        ensure!(
            key_count == member_count,
            "the plan has {member_count} members, but the network has {key_count}"
        );
        let mut commands = vec![
            Command::SetParameters(self.plan.parameters.clone()),
            Command::AdmitIssuer { key: admissions.depository_key },
            Command::AdmitAuditor { key: admissions.auditor_key },
            Command::AdmitMembers(admissions.members),
        ];
        commands.extend(self.plan.scenario.build_listing_commands());
        submit_commands(&self.operator, &commands, 1).await?;

        let (cash, securities): (Vec<_>, Vec<_>) = (self.plan.scenario.build_opening_deposits())
            .into_iter()
            .partition(|(signer, _)| *signer == Principal::Issuer(IssuerId::CENTRAL_BANK));
        let credit_balances = async |role, deposits: Vec<(Principal, Command)>| {
            let client = self.layout.create_role_client(role)?;
            let commands: Vec<_> = deposits.into_iter().map(|(_, command)| command).collect();
            submit_commands(&client, &commands, DEPOSIT_PIPELINE_DEPTH).await?;
            anyhow::Ok((client, (commands.len() as u64 + 1).into()))
        };
        let issuers = tokio::try_join!(
            credit_balances(CENTRAL_BANK, cash),
            credit_balances(DEPOSITORY, securities)
        )?;
        Ok(Issuers { issuers: issuers.into() })
    }

    /// Sets the schedule so that the run's time 0 is `start_delay` from now.
    pub async fn start_schedule(&self, start_delay: Duration) -> Result<RunClock> {
        let start_time_ms = (get_unix_time() + start_delay).as_millis() as u64;
        let first_close_ms = start_time_ms + self.plan.compute_first_close_ms();
        let command = Command::SetSchedule { first_close_ms };
        self.operator.execute(&command).await.context("cannot set the schedule")?;
        Ok(RunClock::new(start_time_ms))
    }
}

fn sign_command(
    client: &Client,
    signer: Principal,
    sequence: u64,
    command: &Command,
) -> SignedCommand {
    SignedCommand::sign(client.network_id(), signer, sequence, command, client.key())
}

/// Applies `commands` with the sequences from 1 on, `depth` at a time.
async fn submit_commands(client: &Client, commands: &[Command], depth: usize) -> Result<()> {
    let identity = client.get_identity().await?;
    let signer = identity.principal;
    // An earlier attempt had answers to all but its last `depth` commands.
    let applied_count = (identity.next_sequence as usize - 1).saturating_sub(depth);
    let submit_command = async |(sequence, command)| match client
        .submit(sign_command(client, signer, sequence, command))
        .await?
    {
        Outcome::Applied(_) => Ok(()),
        Outcome::Rejected(cause) => bail!("command {sequence} of {signer} was rejected: {cause}"),
        Outcome::Refused(cause) => bail!("command {sequence} of {signer} was refused: {cause}"),
    };
    let remaining = stream::iter((1..).zip(commands).skip(applied_count));
    remaining.map(submit_command).buffered(depth).try_collect().await
}
