//! Keeps a command with a lower sequence or version from overriding a later one.
//!
//! Trades and batches are subjects too. Their sequences are stored with them, and end with them.

use std::mem::{Discriminant, discriminant};

use hashbrown::HashMap;
use kairn_protocol::{
    AssetAction, AssetId, Command, GatewayId, InstrumentStatus, MemberId, Principal, ReplicaId,
};

use crate::chunk::DecodedCommand;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Subject {
    Agreement(MemberId),
    StandingCap(AssetId),
    Suspension(MemberId),
    Replica(ReplicaId),
    Gateway(GatewayId),
    CounterpartyHold(MemberId),
    AssetSetting(AssetId, Discriminant<AssetAction>),
    Setting(Discriminant<Command>),
}

/// The highest applied version, by signer and subject.
#[derive(Default)]
pub(crate) struct CommandOrder(HashMap<(Principal, Subject), u64>);

impl CommandOrder {
    pub(crate) fn is_superseded(&self, decoded: &DecodedCommand, command: &Command) -> bool {
        let is_later = |subject| {
            self.0.get(&(decoded.recorded.command.signer, subject)) > Some(&decoded.version)
        };
        !matches!(command, Command::Revoke { .. })
            && list_subjects(command).into_iter().any(is_later)
    }

    pub(crate) fn record_command(&mut self, decoded: &DecodedCommand, command: &Command) {
        // Increments commute, so one does not supersede another.
        if matches!(command, Command::Authorise(_)) {
            return;
        }
        for subject in list_subjects(command) {
            let highest = self.0.entry((decoded.recorded.command.signer, subject)).or_default();
            *highest = decoded.version.max(*highest);
        }
    }
}

fn list_subjects(command: &Command) -> Vec<Subject> {
    match command {
        Command::SetAgreements(agreements) => {
            agreements.iter().map(|it| Subject::Agreement(it.submitter)).collect()
        }
        Command::Authorise(increments) => {
            increments.iter().map(|it| Subject::StandingCap(it.asset)).collect()
        }
        Command::Revoke { asset } => vec![Subject::StandingCap(*asset)],
        Command::SetSuspended { member, .. }
        | Command::DeclareDefault { member }
        | Command::RemoveMember { member } => vec![Subject::Suspension(*member)],
        Command::SetCounterpartyHold { counterparty, .. } => {
            vec![Subject::CounterpartyHold(*counterparty)]
        }
        Command::ServiceAssets {
            action:
                action @ (AssetAction::SetPayingAgent(_)
                | AssetAction::SetStatus(InstrumentStatus::Active | InstrumentStatus::Blocked)),
            assets,
        } => {
            assets.iter().map(|asset| Subject::AssetSetting(*asset, discriminant(action))).collect()
        }
        Command::AddReplica(replica) => vec![Subject::Replica(replica.id)],
        Command::SetGateway(info) => vec![Subject::Gateway(info.id)],
        Command::RemoveGateway { gateway } => vec![Subject::Gateway(*gateway)],
        Command::ReportFundingEnabled { .. }
        | Command::SetDefaultAgreement(_)
        | Command::SetSweepThreshold(_)
        | Command::ReportRules { .. }
        | Command::RecoverKey { .. }
        | Command::SetParameters(_)
        | Command::SetSchedule { .. }
        | Command::SetCalendar(_)
        | Command::ConfirmTime { .. }
        | Command::SetPaused { .. }
        | Command::ActivateRules { .. } => vec![Subject::Setting(discriminant(command))],
        _ => Vec::new(),
    }
}
