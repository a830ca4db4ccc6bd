//! The versions of the settlement rules, and what each can do.
//!
//! This file alone knows which version introduced a behaviour. Other code asks
//! [`Rules::has`], so that a search for a [`Capability`] finds every branch that it controls.

use serde::{Deserialize, Serialize};

/// One version of the settlement rules. It is encoded as its version number.
///
/// It has no ordering on purpose: test a [`Capability`] instead of comparing versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Rules(u32);

impl Rules {
    /// The rules of the first release.
    pub const FIRST: Self = Self(1);
    /// The newest rules that this build implements; see [`crate::Command::ActivateRules`].
    pub const NEWEST: Self = Self(6);

    pub const fn new(version: u32) -> Self {
        Self(version)
    }

    pub const fn version(self) -> u32 {
        self.0
    }

    #[inline]
    pub const fn has(self, capability: Capability) -> bool {
        self.includes(capability.first_rules())
    }

    /// Returns whether these rules are `other` or later ones.
    #[inline]
    pub const fn includes(self, other: Self) -> bool {
        self.0 >= other.0
    }

    /// Returns the first rules that have all of `capabilities`.
    pub fn find_first_with(capabilities: impl IntoIterator<Item = Capability>) -> Self {
        let versions = capabilities.into_iter().map(|capability| capability.first_rules().0);
        versions.max().map_or(Self::FIRST, Self)
    }
}

impl std::fmt::Display for Rules {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

macro_rules! define_capabilities {
    ($($version:literal => { $($(#[$documentation:meta])* $name:ident,)* })*) => {
        /// A behaviour that one version of the rules introduced.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Capability {
            $($($(#[$documentation])* $name,)*)*
        }

        impl Capability {
            #[inline]
            pub const fn first_rules(self) -> Rules {
                match self {
                    $($(Self::$name)|* => Rules($version),)*
                }
            }
        }
    };
}

define_capabilities! {
    2 => {
        /// [`crate::Command::Fence`].
        SequenceFence,
        /// [`crate::Command::RevokeAuditor`].
        AuditorRevocation,
        /// A repeated trade's terms are compared by a cryptographic hash.
        SecureTermsHash,
        /// A single replica signs alone until a second one has reported its rules.
        SoleSigner,
    }
    3 => {
        /// The rolled trades of absent members take only a part of a retry slice.
        AbsentRetryLimit,
    }
    4 => {
        /// The ledger enforces [`crate::RequestKey`] values and the references of deposits.
        RequestKeys,
        /// A delayed command does not override a later one with the same subject.
        CommandOrder,
        /// [`crate::Command::ClaimEpoch`] fences a member's earlier processes.
        NodeEpochs,
        /// The ledger enforces [`crate::Command::ReportFundingEnabled`].
        FundingSwitch,
        /// Matched agreements, [`crate::Command::RequireMatch`] and holds of conflicting trades.
        Matching,
        /// [`crate::Command::Instruct`].
        BulkInstructions,
        /// Two trades with one date and id conflict only if they share a party.
        PartyScopedIds,
        /// The trade-id index keeps [`crate::TradeKey::summarize_terms`].
        TermsSummary,
        /// A BIC of 8 characters equals the same BIC followed by `XXX`.
        NormalizedBics,
        /// A batch carries the backlog without listing it, and `Settle` lists only changed totals.
        CarriedBacklog,
        /// A submitter's unsettled trades are limited for each counterparty.
        PairQuota,
        /// A result has a [`crate::BatchContext`].
        CertifiedContext,
        /// A statement has a digest of the trades that its batch accepted.
        CertifiedTrades,
        /// A roll reason tells a missing answer or authorisation from a missing balance.
        AuthorisationRollReasons,
        /// [`crate::Command::SetPaused`] works without a restore.
        Pause,
        /// [`crate::Command::RewindClock`], and an index floor below the retention floor.
        ReversibleClock,
        /// An early `Freeze` is ignored after `SetSchedule`, and otherwise resets the schedule.
        EarlyFreezeGuard,
        /// [`crate::Command::SetGateway`] and [`crate::Command::RemoveGateway`].
        Gateways,
        /// Members report their rules, and an activation waits for those reports.
        MemberRulesReports,
        /// Members get events for activations, pauses and history epochs.
        NetworkNotices,
        /// [`crate::Event::Redeemed`].
        RedemptionEvents,
        /// A command can name the only history epoch in which it applies.
        EpochBoundCommands,
    }
    5 => {
        /// No tag in the log replaces a command's signature.
        MandatorySignatures,
        /// A quota refuses only a group that adds a trade, counts trades in flight, and keeps later
        /// groups behind a refused one.
        RowQuotas,
        /// Holds and withdrawals of a trade id before its acceptance.
        IdInstructions,
        /// `BeginEpoch` resets trust, caps and funding, and blocks withdrawals.
        PermissionReset,
        /// [`crate::Entry::ReportDate`] keeps the ledger's date current without a `Freeze`.
        DateReports,
        /// A batch that freezes on a later date than its scheduled close has the later date.
        LateBatchDating,
        /// A displaced date keeps its trade ids for six hours, and a repeat of a trade that a wrong
        /// clock admitted is a duplicate.
        DelayedIdExpiry,
        /// `max_clock_step_ms` is at least twice `batch_interval_ms`.
        ClockCatchUp,
        /// The close searches the backlog for sets of trades that pay for each other.
        BacklogSetSearch,
    }
    6 => {
        /// A payload can have [`crate::CommandFields`].
        TaggedPayloads,
        /// A member's commands apply in the order of each [`crate::CommandStream`], and have a
        /// [`crate::RequestVersion`]. Each row of a [`crate::RowGroup`] has a final result.
        OrderedStreams,
        /// [`crate::Command::SetDefaultAgreement`].
        DefaultAgreement,
        /// [`crate::OptionalTerms`], the calendar and splits.
        BusinessDay,
        /// The operator's [`crate::Quorum`], the close-out of a default, and issuers' own commands.
        AssetServicing,
        /// A trade joins a batch only once it can settle, and a close's work follows its changes.
        EligibleTrades,
        /// A replica's log, history and snapshots are written in stored format 3.
        StoredFormat3,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rules_are_encoded_as_their_version() {
        assert_eq!(crate::encode(&Rules::new(300)), crate::encode(&300u32));
    }

    #[test]
    fn first_rules_with_capabilities_are_those_of_the_newest() {
        let capabilities = [Capability::SequenceFence, Capability::DateReports, Capability::Pause];
        let rules = Rules::find_first_with(capabilities);
        assert!(capabilities.iter().all(|capability| rules.has(*capability)));
        assert!(!Rules::new(rules.version() - 1).has(Capability::DateReports));
        assert_eq!(Rules::find_first_with([]), Rules::FIRST);
    }
}
