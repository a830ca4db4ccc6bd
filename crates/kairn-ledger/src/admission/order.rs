//! Keeps a delayed command from overriding a later one of the same signer.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{
    AssetAction, AssetId, Command, GatewayId, InstrumentStatus, MemberId, NodeEpoch, Principal,
    Rejection, ReplicaId, RequestVersion,
};
use serde::{Deserialize, Serialize};

/// A setting that commands replace. `Settlement` orders holds and batch authorisations itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Subject {
    Agreement(MemberId),
    Revocation(AssetId),
    FundingSwitch,
    ReportedRules,
    SigningKey,
    Suspension(MemberId),
    Replica(ReplicaId),
    Parameters,
    Schedule,
    Pause,
    Activation,
    Gateway(GatewayId),
    CounterpartyHold(MemberId),
    DefaultAgreement,
    Calendar,
    ConfirmedTime,
    InstrumentBlock(AssetId),
    PayingAgent(AssetId),
    SweepThreshold,
}

/// Returns what `command` sets, or nothing if the role of `signer` may not send it.
fn list_subjects(signer: Principal, command: &Command) -> Vec<Subject> {
    use Principal::{Issuer, IssuerRecovery, Member, Operator, Recovery, Replica};
    vec![match (signer, command) {
        (Member(_), Command::SetAgreements(agreements)) => {
            return agreements.iter().map(|it| Subject::Agreement(it.submitter)).collect();
        }
        (Issuer(_), Command::ServiceAssets { action, assets }) => {
            let create_subject = match action {
                AssetAction::RecordHolders | AssetAction::SetStatus(InstrumentStatus::Retired) => {
                    return Vec::new();
                }
                AssetAction::SetStatus(_) => Subject::InstrumentBlock,
                AssetAction::SetPayingAgent(_) => Subject::PayingAgent,
            };
            return assets.iter().copied().map(create_subject).collect();
        }
        (Member(_), Command::SetDefaultAgreement(_)) => Subject::DefaultAgreement,
        (Member(_), Command::SetSweepThreshold(_)) => Subject::SweepThreshold,
        (Member(_), Command::Revoke { asset }) => Subject::Revocation(*asset),
        (Member(_), Command::SetCounterpartyHold { counterparty, .. }) => {
            Subject::CounterpartyHold(*counterparty)
        }
        (Member(_), Command::ReportFundingEnabled { .. }) => Subject::FundingSwitch,
        (Member(_) | Replica(_), Command::ReportRules { .. }) => Subject::ReportedRules,
        (Recovery(_) | IssuerRecovery(_), Command::RecoverKey { .. }) => Subject::SigningKey,
        (
            Operator,
            Command::SetSuspended { member, .. }
            | Command::DeclareDefault { member }
            | Command::RemoveMember { member },
        ) => Subject::Suspension(*member),
        (Operator, Command::AddReplica(info)) => Subject::Replica(info.id),
        (Operator, Command::SetParameters(_)) => Subject::Parameters,
        (Operator, Command::SetSchedule { .. }) => Subject::Schedule,
        (Operator, Command::SetCalendar(_)) => Subject::Calendar,
        (Operator, Command::ConfirmTime { .. }) => Subject::ConfirmedTime,
        (Operator, Command::SetPaused { .. }) => Subject::Pause,
        (Operator, Command::ActivateRules { .. }) => Subject::Activation,
        (Operator, Command::SetGateway(info)) => Subject::Gateway(info.id),
        (Operator, Command::RemoveGateway { gateway }) => Subject::Gateway(*gateway),
        _ => return Vec::new(),
    }]
}

/// The highest applied sequence, by signer and subject. From rules 6, a member's version takes its place.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CommandOrder(BTreeMap<Principal, Arc<BTreeMap<Subject, u64>>>);

impl CommandOrder {
    /// Returns the subjects to pass to [`Self::record_subjects`] if `command` then applies.
    pub fn check_command(
        &self,
        signer: Principal,
        sequence: u64,
        command: &Command,
    ) -> Result<Vec<Subject>, Rejection> {
        let subjects = list_subjects(signer, command);
        let has_later_command = |subject: &Subject| {
            self.0.get(&signer).and_then(|sequences| sequences.get(subject)) > Some(&sequence)
        };
        let is_superseded = match command {
            // Rejecting it would leave the cap that it was to cancel.
            Command::Revoke { .. } => false,
            Command::Authorise(increments) => {
                increments.iter().any(|it| has_later_command(&Subject::Revocation(it.asset)))
            }
            _ => subjects.iter().any(has_later_command),
        };
        if is_superseded { Err(Rejection::Superseded) } else { Ok(subjects) }
    }

    pub fn has_subject(&self, signer: Principal, subject: Subject) -> bool {
        self.0.get(&signer).is_some_and(|sequences| sequences.contains_key(&subject))
    }

    pub fn record_subjects(&mut self, signer: Principal, sequence: u64, subjects: Vec<Subject>) {
        if subjects.is_empty() {
            return;
        }
        let sequences = Arc::make_mut(self.0.entry(signer).or_default());
        for subject in subjects {
            let highest = sequences.entry(subject).or_default();
            *highest = sequence.max(*highest);
        }
    }
}

/// A version of a later epoch than the command's `sequence` would override the requests of every node until
/// that epoch.
pub(super) fn check_version(version: RequestVersion, sequence: u64) -> Result<(), Rejection> {
    let (epoch, active_epoch) = (version.epoch(), NodeEpoch::from_sequence(sequence));
    if epoch > active_epoch {
        let cause = format!("the version has node epoch {epoch}, expected at most {active_epoch}");
        return Err(Rejection::Invalid(cause));
    }
    Ok(())
}
