//! Shorthand for a network under rules 6, and the tests of its activation and of a trace.

use kairn_audit::{Auditor, TradeStep, ViolationKind::*};
use kairn_protocol::*;

use crate::{
    history::{assert_last_invalid, audit_chunks, audit_last_edit},
    network::{BOND, BUYER, FIRST_TRADE, Network, SELLER, TRADE_DATE, build_purchase},
};

pub const PURCHASE: TradeTerms = TradeTerms {
    side: Side::Buy,
    counterparty: MemberId(1),
    instrument: BOND,
    quantity: 5,
    amount: 50,
};
pub const SALE: TradeTerms = TradeTerms { side: Side::Sell, counterparty: MemberId(0), ..PURCHASE };

pub fn build_increase(asset: AssetId, amount: u64) -> Command {
    Command::Authorise(vec![AssetAmount { asset, amount }])
}

/// The buyer has a standing cap of `cash_cap`, and the seller an ample one.
pub fn build_network(rules_version: u32, cash_cap: u64) -> Network {
    let mut network = Network::with_genesis(rules_version, 3, 4, 100, Parameters::default());
    network.execute(BUYER, &build_increase(AssetId::CASH, cash_cap));
    network.execute(SELLER, &build_increase(BOND, 100));
    network
}

pub fn build_row(trade_id: &str, terms: TradeTerms) -> Row<TradeId> {
    Row::Terms(TermsRow::new(TradeId::new(trade_id.as_bytes()).unwrap(), terms, RequestVersion(1)))
}

pub fn build_instruction(trade_id: &str, instruction: TradeInstruction) -> Command {
    let reference = TradeReference::Id(TRADE_DATE, TradeId::new(trade_id.as_bytes()).unwrap());
    Command::InstructTrades(vec![(reference, instruction)])
}

pub fn build_agreement(limit: AgreementLimit) -> Command {
    Command::SetAgreements(vec![Agreement { submitter: MemberId(0), limit }])
}

pub fn encode_versioned(command: &Command, version: u64) -> Vec<u8> {
    let fields =
        CommandFields { version: Some(RequestVersion(version)), ..CommandFields::default() };
    SignedCommand::encode_tagged_payload(command, &fields).into()
}

impl Network {
    pub fn execute_versioned(
        &mut self,
        signer: Principal,
        version: u64,
        command: &Command,
    ) -> Outcome {
        self.execute_payload(
            signer,
            self.get_next_sequence(signer),
            encode_versioned(command, version),
        )
    }

    /// The node has not read the results of the last `unread_count` groups.
    pub fn submit_rows(
        &mut self,
        signer: Principal,
        unread_count: u32,
        rows: &[Row<TradeId>],
    ) -> Outcome {
        let Principal::Member(member) = signer else { panic!("{signer} is not a member") };
        let sequence = self.ledger.admission().get_stream_sequence(member, CommandStream::Trades);
        let command = Command::SubmitRows(RowGroup::pack(TRADE_DATE, unread_count, rows.iter()));
        self.execute_payload(signer, sequence.unwrap(), self.encode_command(&command))
    }

    pub fn submit_row(&mut self, signer: Principal, trade_id: &str, terms: TradeTerms) -> Outcome {
        self.submit_rows(signer, 0, &[build_row(trade_id, terms)])
    }

    /// Asks for rules 6 from `first_batch` on.
    fn activate_rules_6(&mut self, first_batch: BatchId) {
        for id in (1..=3).map(ReplicaId) {
            self.execute(Principal::Replica(id), &Command::ReportRules { version: 6 });
        }
        self.execute(Principal::Operator, &Command::ActivateRules { version: 6, first_batch });
    }
}

#[test]
fn detects_an_activation_that_skips_rules_5() {
    let mut network = build_network(4, 100);
    network.activate_rules_6(BatchId(5));
    assert_last_invalid(network, "active rules 5");
}

#[test]
fn detects_an_activation_while_an_earlier_batch_is_unsettled() {
    let mut network = build_network(5, 100);
    network.activate_rules_6(BatchId(9));
    network.freeze_batch();
    let kind = audit_last_edit(network, |chunk, network| {
        let signed = &mut chunk.get_last_command_mut().command;
        let command = Command::ActivateRules { version: 6, first_batch: BatchId(2) };
        *signed = network.sign_command(signed.signer, signed.sequence, &command);
    });
    assert_eq!(kind, WrongPhase { step: "Freeze", batch_id: BatchId(2) });
}

#[test]
fn detects_a_migrated_trade_that_joins_before_both_parties_have_reported() {
    let mut network = build_network(5, 100);
    network.submit_trades(MemberId(0), &[("T1", build_purchase(1, BOND, 5, 50))]);
    network.activate_rules_6(BatchId(1));
    network.run_batch();
    for signer in [BUYER, SELLER] {
        network.execute(signer, &Command::ReportRules { version: 6 });
    }
    let kind = audit_last_edit(network, |chunk, network| {
        let signed = &mut chunk.get_last_command_mut().command;
        *signed =
            network.sign_command(SELLER, signed.sequence, &Command::ReportRules { version: 5 });
        chunk.records.retain(|it| {
            !matches!(it.event, Event::AvailabilityChanged { member: MemberId(1), .. })
        });
    });
    assert_eq!(kind, WrongFundingCall { member: MemberId(0), field: "retried" });
}

/// The ledger cannot decode it, so it takes an ordinary sequence.
#[test]
fn tagged_claim_under_rules_5_passes_as_a_rejected_command() {
    let mut network = build_network(5, 100);
    let claim = Command::ClaimEpoch { node: NodeId(1), is_promoted: false, nonce: 1 };
    assert!(matches!(
        network.execute_versioned(BUYER, 1, &claim),
        Outcome::Rejected(Rejection::Invalid(_))
    ));
    network.run_batch();
    audit_chunks(Auditor::new(&network.genesis), network.get_settled_chunks()).unwrap();
}

#[test]
fn trace_follows_a_trade_from_its_submission_to_its_settlement() {
    let mut network = build_network(6, 100);
    network.execute(SELLER, &build_agreement(AgreementLimit::MatchedUnlimited));
    network.submit_row(BUYER, "T1", PURCHASE);
    network.run_batch();
    network.submit_row(SELLER, "T1", SALE);
    network.run_batch();
    let auditor = Auditor::new(&network.genesis).with_traced_trade(TradeId::new(b"T1").unwrap());
    let trace = audit_chunks(auditor, network.get_settled_chunks()).unwrap().trace;
    assert!(trace.iter().all(|entry| entry.trade_number == Some(FIRST_TRADE)));
    let steps: Vec<_> = trace.into_iter().map(|entry| entry.step).collect();
    assert!(
        matches!(
            steps[..],
            [
                TradeStep::Submitted(_),
                TradeStep::MatchChanged { is_matched: false },
                TradeStep::Rolled { seller_reason: RollReason::OwnUnmatched, .. },
                TradeStep::Submitted(_),
                TradeStep::MatchChanged { is_matched: true },
                TradeStep::Frozen { batch_id: BatchId(2) },
                TradeStep::Settled { is_cancelled: false, .. },
            ]
        ),
        "{steps:?}"
    );
}
