//! The owner of one outbox: it keeps the log, resends commands, and reads the member's stream.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kairn_outbox::*;
use kairn_protocol::*;
use tokio::{sync::oneshot, time::Instant};

use crate::network::{Network, derive_key};

pub type CommandResult = oneshot::Receiver<Result<Receipt, OutboxError>>;

pub struct Node {
    pub member: MemberId,
    pub order: Arc<RequestOrder>,
    pub state: OutboxState,
    pub now: Instant,
    /// The encoded records, by index.
    pub log: BTreeMap<u64, Vec<u8>>,
    end_index: u64,
    /// The commands that are being sent, by sequence.
    pub sending: BTreeMap<u64, SignedCommand>,
    /// Every result that a caller could have seen.
    pub answers: Vec<(NewTrade, TradeAck)>,
    /// The signature of each sequence of any process.
    signatures: BTreeMap<u64, Signature>,
    read_event_count: usize,
}

impl Node {
    /// Returns a node that has not reached the network.
    pub fn new(member: MemberId) -> Self {
        let order = RequestOrder::new(0);
        Self {
            member,
            state: OutboxState::new(member, order.clone(), RecoveredRecords::default(), 0..0),
            order,
            now: Instant::now(),
            log: BTreeMap::new(),
            end_index: 0,
            sending: BTreeMap::new(),
            answers: Vec::new(),
            signatures: BTreeMap::new(),
            read_event_count: 0,
        }
    }

    pub fn start(network: &mut Network, member: MemberId) -> Self {
        let mut node = Self::new(member);
        node.claim_epoch(network);
        node
    }

    pub fn recover_records(&self) -> RecoveredRecords {
        let mut recovered = RecoveredRecords::default();
        for bytes in self.log.values() {
            recovered.apply_record(Record::decode_bytes(bytes).unwrap().unwrap());
        }
        recovered
    }

    /// Loses everything but the log, and reads the stream from its start again.
    pub fn crash(&mut self) {
        self.restart_from(self.recover_records());
    }

    pub fn restart_from(&mut self, recovered: RecoveredRecords) {
        self.order = RequestOrder::new(self.signatures.len() as u64 + 1);
        let indexes = self.end_index - self.log.len() as u64..self.end_index;
        self.state = OutboxState::new(self.member, self.order.clone(), recovered, indexes);
        (self.sending, self.read_event_count) = Default::default();
    }

    pub fn claim_epoch(&mut self, network: &mut Network) {
        let (epoch, signer) = self.send_claim(network);
        self.order.record_claim(epoch, false);
        self.state.activate(signer, epoch, network.ledger.log_index(), self.now);
    }

    /// Claims a further epoch without a restart.
    pub fn renew_epoch(&mut self, network: &mut Network) {
        self.state.suspend();
        let (epoch, signer) = self.send_claim(network);
        self.read_stream(network, usize::MAX);
        self.order.record_claim(epoch, true);
        self.state.activate(signer, epoch, network.ledger.log_index(), self.now);
    }

    fn send_claim(&self, network: &mut Network) -> (NodeEpoch, Signer) {
        let (member, admission) = (self.member, network.ledger.admission());
        let (epoch, network_id) =
            (admission.get_node(member, None).epoch.next(), admission.directory().network_id());
        let (principal, key) = (Principal::Member(member), derive_key(Principal::Member(member)));
        let claim = Command::ClaimEpoch { node: NodeId(1), is_promoted: false, nonce: 0 };
        let payload = SignedCommand::encode_tagged_payload(&claim, &CommandFields::default());
        let claim = SignedCommand::sign_payload(
            network_id,
            principal,
            epoch.claim_sequence(),
            payload,
            &key,
        );
        assert_eq!(network.submit(claim), Outcome::Applied(Receipt::Done));
        (epoch, Signer { network_id, member, key, history_epoch: HistoryEpochId(0) })
    }

    pub fn submit(&mut self, rows: Vec<NewRow>) -> Submission {
        self.state
            .push_rows(PreparedRows::new(rows), &self.order.start_request(None), self.now)
            .unwrap()
    }

    pub fn send_command(&mut self, command: Command) -> CommandResult {
        let version = self.order.get_version(&self.order.start_request(None)).ok();
        let (fields, (reply, result)) =
            (CommandFields { version, ..Default::default() }, oneshot::channel());
        self.state.push_command(CommandRequest::new(&command, &fields).unwrap(), reply);
        result
    }

    pub fn flush(&mut self) {
        while self.write_batch() {}
    }

    /// Returns whether further records remain.
    pub fn write_batch(&mut self) -> bool {
        let RecordBatch { records, live_indexes, .. } = self.state.take_records();
        self.log.extend((self.end_index..).zip(records.iter().map(Record::encode_bytes)));
        self.end_index += records.len() as u64;
        assert_eq!(self.end_index, live_indexes.end);
        self.log = self.log.split_off(&live_indexes.start);
        self.state.has_unstored_changes()
    }

    /// Advances the time, and returns the commands that the outbox has signed.
    pub fn take_commands(&mut self, elapsed: Duration) -> Vec<SignedCommand> {
        self.now += elapsed;
        let mut commands = Vec::new();
        for effect in self.state.take_effects(self.now) {
            match effect {
                Effect::Send { command, .. } => {
                    let previous = self.signatures.insert(command.sequence, command.signature);
                    assert_eq!(previous, None, "sequence {} was signed twice", command.sequence);
                    self.sending.insert(command.sequence, command.clone());
                    commands.push(command);
                }
                Effect::Cancel(sequence) => drop(self.sending.remove(&sequence)),
                Effect::Answer(answers) => {
                    self.answers.extend(&answers.rows);
                    answers.notify_waiters();
                }
                Effect::CheckExpiredRows => {}
            }
        }
        commands
    }

    pub fn handle_reply(&mut self, sequence: u64, outcome: Outcome) {
        if self.sending.contains_key(&sequence)
            && self.state.handle_outcome(sequence, outcome, self.now)
        {
            self.sending.remove(&sequence);
        }
    }

    pub fn read_stream(&mut self, network: &Network, max_count: usize) {
        let unread = &network.streams[self.member.to_index()][self.read_event_count..];
        let (page, rest) = unread.split_at(max_count.min(unread.len()));
        self.read_event_count += page.len();
        let (mut recorded, mut notices) = (Vec::new(), Vec::new());
        for (_, event) in page {
            match event {
                Event::CommandRecorded(command) => recorded.push((**command).clone()),
                Event::CounterpartySubmitted(notice) => notices.push(notice.clone().into()),
                Event::Settled(_) => self.state.retry_deferred_rows(self.now),
                _ => {}
            }
        }
        let cursor = rest.first().map_or(network.ledger.log_index(), |(index, _)| index - 1);
        self.state.handle_stream(&recorded, cursor, self.now);
        self.state.handle_notices(notices, self.now);
    }

    /// Delivers each command in order and at once, for `duration`.
    pub fn run_for(&mut self, network: &mut Network, duration: Duration) {
        let end_time = self.now + duration;
        while self.now < end_time {
            self.read_stream(network, usize::MAX);
            self.take_commands(Duration::from_millis(10));
            for (sequence, command) in self.sending.clone() {
                self.handle_reply(sequence, network.submit(command));
            }
        }
        self.take_commands(Duration::ZERO);
    }

    pub fn run(&mut self, network: &mut Network) {
        self.run_for(network, Duration::from_secs(1));
    }
}

#[track_caller]
pub fn get_acks(submission: Submission) -> Vec<TradeAck> {
    assert!(submission.is_answered(), "a row has no result");
    submission.into_progress().acks.into_iter().flatten().collect()
}
