//! A decoded chunk of history, which tests can edit and certify again.

use kairn_audit::{AuditError, AuditReport, Auditor, Violation, ViolationKind};
use kairn_protocol::*;

use crate::network::{Network, list_replica_keys};

#[derive(Clone)]
pub struct Record {
    pub stream: StreamId,
    pub log_index: LogIndex,
    pub event: Event,
}

#[derive(Clone, Default)]
pub struct Chunk {
    /// In log order.
    pub records: Vec<Record>,
}

/// Audits `chunks` completely.
pub fn audit_chunks(auditor: Auditor, chunks: &[Chunk]) -> Result<AuditReport, Violation> {
    replay_chunks(auditor, chunks).and_then(Auditor::finish).map_err(|error| match error {
        AuditError::Violation(violation) => violation,
        error => panic!("{error}"),
    })
}

pub fn replay_chunks(mut auditor: Auditor, chunks: &[Chunk]) -> Result<Auditor, AuditError> {
    for chunk in chunks {
        let encode_page = |Record { stream, log_index, event }: &Record| {
            (*stream, encode(&EventFrame { log_index: *log_index, event: &encode(event) }))
        };
        auditor.audit_chunk(&chunk.records.iter().map(encode_page).collect::<Vec<_>>())?;
    }
    Ok(auditor)
}

/// Settles one more batch, checks that the history passes, and returns the violation after `edit`
/// has changed that batch's chunk.
#[track_caller]
pub fn audit_last_edit(
    mut network: Network,
    edit: impl FnOnce(&mut Chunk, &Network),
) -> ViolationKind {
    network.run_batch();
    let mut chunks = network.get_settled_chunks().to_vec();
    audit_chunks(Auditor::new(&network.genesis), &chunks).expect("the unedited history passes");
    edit(chunks.last_mut().unwrap(), &network);
    audit_chunks(Auditor::new(&network.genesis), &chunks).expect_err("the edit is detected").kind
}

/// Returns the violation if the last command had been signed with `payload`, and got the same outcome.
#[track_caller]
pub fn audit_last_payload(network: Network, payload: Vec<u8>) -> ViolationKind {
    audit_last_edit(network, |chunk, network| {
        let command = &mut chunk.get_last_command_mut().command;
        *command = network.sign_payload(command.signer, command.sequence, payload);
    })
}

/// Returns the violation if the last command had got `outcome`.
#[track_caller]
pub fn audit_last_outcome(network: Network, outcome: Outcome) -> ViolationKind {
    audit_last_edit(network, |chunk, _| chunk.get_last_command_mut().outcome = outcome)
}

/// Returns the violation if the only row of the last command had got `ack`.
#[track_caller]
pub fn audit_last_ack(network: Network, ack: TradeAck) -> ViolationKind {
    let acks = TradeAcks { first_number: TradeNumber(0), row_count: 1, exceptions: vec![(0, ack)] };
    audit_last_outcome(network, Outcome::Applied(Receipt::Trades(acks)))
}

/// Asserts that the only row of the last command must get `expected_ack`, and not `wrong_ack`.
#[track_caller]
pub fn assert_last_ack(network: Network, expected_ack: TradeAck, wrong_ack: TradeAck) {
    let kind = audit_last_ack(network, wrong_ack);
    assert!(
        matches!(kind, ViolationKind::WrongAck { expected, .. } if expected == expected_ack),
        "{kind:?}"
    );
}

/// Asserts that applying the last command, which the ledger rejected, is a violation with `expected_cause`.
#[track_caller]
pub fn assert_last_invalid(network: Network, expected_cause: &str) {
    let kind = audit_last_outcome(network, Outcome::Applied(Receipt::Done));
    assert!(
        matches!(kind, ViolationKind::InvalidCommand { cause, .. } if cause.contains(expected_cause)),
        "{kind:?}"
    );
}

impl Chunk {
    pub fn get_last_command_mut(&mut self) -> &mut RecordedCommand {
        self.iter_commands_mut().last().unwrap()
    }

    pub fn find_record(&self, is_match: impl Fn(&Event) -> bool) -> usize {
        self.records.iter().position(|record| is_match(&record.event)).unwrap()
    }

    pub fn get_command_mut(&mut self, is_match: impl Fn(&Command) -> bool) -> &mut RecordedCommand {
        self.iter_commands_mut().find(|it| is_match(&it.command.decode_command().unwrap())).unwrap()
    }

    fn iter_commands_mut(&mut self) -> impl Iterator<Item = &mut RecordedCommand> {
        self.records.iter_mut().filter_map(|record| match &mut record.event {
            Event::CommandRecorded(recorded) => Some(&mut **recorded),
            _ => None,
        })
    }

    pub fn get_call_mut(&mut self, member: u16) -> &mut FundingCall {
        let calls = self.records.iter_mut().filter_map(|record| match &mut record.event {
            Event::FundingCalled(call) => Some(call),
            _ => None,
        });
        calls.into_iter().nth(member.into()).unwrap()
    }

    pub fn get_report_mut(&mut self) -> &mut BatchReport {
        match &mut self.records.last_mut().unwrap().event {
            Event::BatchSettled(report) => report,
            event => panic!("the chunk ends with {event:?}"),
        }
    }

    pub fn list_statements_mut(&mut self) -> Vec<&mut CertifiedStatement> {
        let statements = self.records.iter_mut().filter_map(|record| match &mut record.event {
            Event::Settled(certified) => Some(&mut **certified),
            _ => None,
        });
        statements.collect()
    }

    /// Edits the statements and the result, and signs them with every replica's key: what a defect
    /// in all replicas would produce.
    pub fn certify_edit(&mut self, edit: impl FnOnce(&mut [Statement], &mut BatchResult)) {
        let mut result = self.get_report_mut().certificate.result.clone();
        let mut statements: Vec<Statement> =
            self.list_statements_mut().iter().map(|it| decode(&it.statement).unwrap()).collect();
        edit(&mut statements, &mut result);
        let encoded: Vec<_> = statements.iter().map(encode).collect();
        let leaves: Vec<_> = encoded.iter().map(|bytes| compute_statement_digest(bytes)).collect();
        let tree = MerkleTree::new(&leaves);
        result.statements_root = tree.root();
        let attestations = (list_replica_keys().into_iter())
            .map(|(replica, key)| Attestation {
                replica,
                signature: key.sign(&result.compute_digest()),
            })
            .collect();
        let certificate = Certificate { result, attestations };
        for (index, certified) in self.list_statements_mut().into_iter().enumerate() {
            let (proof, statement) = (tree.build_proof(index), encoded[index].clone().into());
            *certified = CertifiedStatement { certificate: certificate.clone(), proof, statement };
        }
        self.get_report_mut().certificate = certificate;
    }
}
