//! The ledger and the auditor are two implementations of one set of rules. They must agree on any
//! order of any commands.

use std::{collections::BTreeSet, ops::Range};

use kairn_audit::Auditor;
use kairn_protocol::*;

use crate::{
    generator::{
        FIRST_BUSINESS_DAY_SEED, FIRST_RULES_6_SEED, FIRST_SERVICING_SEED, generate_history,
    },
    history::audit_chunks,
    network::{Network, derive_key},
};

/// The variants of events, outcomes and roll reasons that the histories must include.
const EXPECTED_VARIANTS: &str = "RulesActivated MatchChanged ConflictHeld PauseChanged EpochBegan \
    RequestRepeated RequestKeyReused Superseded FundingStopped ReferenceReused SupplyExceeded \
    ClaimEpoch RequireMatch DepositOnce RewindClock PaddedTradeId DateOutsideWindow ConflictingTerms \
    AgreementLimitExceeded TradeReserved OwnUnmatched OwnNotAuthorised OwnNoAnswer OwnCash OwnSecurities \
    Withdrawn IdHoldApplied SetCounterpartyHold InstructId";

/// Those that the histories must include while rules 6 are active.
const EXPECTED_RULES_6_VARIANTS: &str = "RulesActivated AvailabilityChanged MatchChanged ConflictHeld \
    IdHoldApplied PermissionsReset SetDefaultAgreement RequireMatch ClaimEpoch RequestRepeated Duplicate \
    PaddedTradeId InvalidTradeId DateOutsideWindow ConflictingTerms AgreementLimitExceeded \
    NoAgreement Withdrawn PendingQuota PairQuota TermsNeeded Recorded Superseded Cancelled Reserved NotPending \
    NotDisputable OwnUnmatched OwnHold Cancelling Suspended OwnCash OwnSecurities";

/// Those that the histories of the business day must include.
const EXPECTED_BUSINESS_DAY_VARIANTS: &str = "RulesActivated SetCalendar ConfirmTime BatchDated TradeSplit \
    DateNotDue Swept MatchTrades InstructCounterparty \
    ChildInstructed CancelledWithPredecessor NotDue NetworkClosed AwaitsPredecessor Split InvalidSettlementDate \
    AmountNotAllowed SecuritiesNotAllowed UnknownPredecessor ConflictingTerms Reserved AlreadySplit NotSeller \
    PartialNotAllowed Unmatched InvalidQuantity ChildWithoutCash OwnCash OwnSecurities";

/// Those that the histories with issuers' commands must include.
const EXPECTED_SERVICING_VARIANTS: &str = "InstrumentsChanged InstrumentBlocked CancelledByRetirement \
    InstrumentRetired ReservedTradeId KDIST ListInstruments RecordHolders SetPayingAgent NotIssuer";

/// Returns text with the variant names of `event`, and of what it holds.
fn describe_event(event: &Event) -> String {
    match event {
        Event::CommandRecorded(recorded) => match &recorded.outcome {
            Outcome::Applied(Receipt::Trades(acks)) => format!("{acks:?}"),
            Outcome::Applied(Receipt::Rows(results)) => {
                format!("{:?}", Vec::from_iter(results.iter()))
            }
            Outcome::Applied(Receipt::InstructionOutcomes(outcomes)) => format!("{outcomes:?}"),
            Outcome::Applied(Receipt::Splits(results)) => format!("{results:?}"),
            Outcome::Applied(_) => format!("{:?}", recorded.command.decode_command()),
            outcome => format!("{outcome:?}"),
        },
        Event::Settled(certified) => {
            format!("{:?}", decode::<Statement>(&certified.statement).unwrap().rolled)
        }
        Event::FundingCalled(_) | Event::BatchSettled(_) => String::new(),
        event => format!("{event:?}"),
    }
}

#[test]
fn every_history_of_the_ledger_passes() {
    audit_histories(0..FIRST_RULES_6_SEED, EXPECTED_VARIANTS, Rules::FIRST);
}

/// `KAIRN_FUZZ_SEEDS` sets the number of seeds for a longer run.
fn list_seeds(first_seed: u64) -> Range<u64> {
    first_seed..first_seed + std::env::var("KAIRN_FUZZ_SEEDS").map_or(90, |it| it.parse().unwrap())
}

#[test]
fn every_history_of_business_days_passes() {
    let seeds = list_seeds(FIRST_BUSINESS_DAY_SEED);
    audit_histories(seeds, EXPECTED_BUSINESS_DAY_VARIANTS, Capability::BusinessDay.first_rules());
}

#[test]
fn every_history_with_blocks_retirements_and_distributions_passes() {
    let seeds = list_seeds(FIRST_SERVICING_SEED);
    audit_histories(seeds, EXPECTED_SERVICING_VARIANTS, Capability::AssetServicing.first_rules());
}

#[test]
fn every_history_of_rules_6_passes_from_a_genesis_and_across_an_activation() {
    let seeds = list_seeds(FIRST_RULES_6_SEED);
    audit_histories(seeds, EXPECTED_RULES_6_VARIANTS, Capability::OrderedStreams.first_rules());
}

/// The batches from `first_rules` on must include `expected_variants`.
fn audit_histories(seeds: Range<u64>, expected_variants: &str, first_rules: Rules) {
    let (mut settled, mut cancelled, mut pending) = (0, 0, 0);
    let mut missing_variants: BTreeSet<_> = expected_variants.split_whitespace().collect();
    for seed in seeds {
        let network = generate_history(seed);
        let auditor = Auditor::new(&network.genesis).with_threads(seed as usize % 3);
        let auditor = auditor.with_trade_id_limit([1 << 20, 16, 1, 100][seed as usize % 4]);
        let auditor = audit_chunks(auditor, network.get_settled_chunks());
        let summary = auditor.unwrap_or_else(|error| panic!("seed {seed}: {error}")).summary;
        let settlement = network.ledger.settlement();
        assert_eq!(summary.settled, settlement.settled_trade_count(), "seed {seed}");
        assert_eq!(summary.pending, settlement.pending_trade_count(), "seed {seed}");
        assert_eq!(summary.settlement_digest, settlement.chain().digest, "seed {seed}");
        settled += summary.settled;
        cancelled += summary.cancelled;
        pending += summary.pending;
        let directory = network.ledger.admission().directory();
        let chunks = (1..).map(BatchId).zip(&network.chunks);
        let chunks =
            chunks.filter(|(batch_id, _)| directory.get_rules(*batch_id).includes(first_rules));
        for record in chunks.flat_map(|(_, chunk)| &chunk.records) {
            for word in describe_event(&record.event).split(|it: char| !it.is_alphabetic()) {
                missing_variants.remove(word);
            }
        }
    }
    assert_eq!(missing_variants, BTreeSet::new());
    assert!(settled > 1000 && cancelled > 50 && pending > 1000, "{settled} {cancelled} {pending}");
}

#[test]
fn growth_from_a_single_replica_passes() {
    let mut network = Network::with_genesis(4, 1, 2, 80, Parameters::default());
    let signer = Principal::Replica(ReplicaId(2));
    let (key, address) = (derive_key(signer).public_key(), "replica-2:7400".to_owned());
    for (signer, command, expected_count) in [
        (
            Principal::Operator,
            Command::AddReplica(ReplicaInfo { id: ReplicaId(2), key, address }),
            1,
        ),
        (signer, Command::ReportRules { version: RULES_VERSION }, 2),
    ] {
        network.execute(signer, &command);
        network.freeze_batch();
        network.close_funding();
        network.settle_batch();
        assert_eq!(network.ledger.settlement().chain().signers.len(), expected_count);
    }
    audit_chunks(Auditor::new(&network.genesis), network.get_settled_chunks()).unwrap();
}
