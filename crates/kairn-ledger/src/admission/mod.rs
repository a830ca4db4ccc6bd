//! The first stage: it decides whether a command applies, and gives each trade its batch.

mod commands;
mod control;
mod entry_index;
mod exposure;
mod marked_ids;
mod nodes;
mod order;
mod refused_groups;
mod row_rules;
mod signers;
mod trades;

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read, Write},
    sync::Arc,
};

use kairn_protocol::{
    Agreement, Capability, CertificateChain, Command, Genesis, HistoryEpoch, IndexChecksum,
    LogIndex, MemberId, NetworkView, Outcome, PipelineState, Principal, Receipt, Rejection, Rules,
    TradeDate, TradeKey, TradeRecord,
};

use self::{
    control::{ClockState, History, IndexExpiry, Pipeline, RecoveryState},
    entry_index::EntryIndex,
    exposure::Exposure,
    marked_ids::MarkedIds,
    nodes::MemberNode,
    order::CommandOrder,
    refused_groups::RefusedGroups,
    signers::{Signers, StoredResult},
    trades::StoredAcks,
};
use crate::{
    Directory, InvalidGenesis,
    admitted::{Action, AdmittedBody, AdmittedCommand, AdmittedEntry, Effect, Reply},
    member_table::iter_member_ids,
    prepare::{Payload, PreparedBody, PreparedCommand, PreparedEntry},
    snapshot::{Sections, SnapshotReader, SnapshotWriter},
};

const SNAPSHOT_MAGIC: &[u8; 8] = b"KAIRNADM";

/// A clone is a copy-on-write snapshot: it costs one reference count per member and signer.
#[derive(Clone, Debug)]
pub struct Admission {
    directory: Arc<Directory>,
    pipeline: Pipeline,
    index_checksums: BTreeMap<TradeDate, IndexChecksum>,
    accepted_trade_count: u64,
    /// By submitter.
    exposures: Vec<Arc<Exposure>>,
    signers: Signers,
    order: CommandOrder,
    nodes: BTreeMap<MemberId, MemberNode>,
    history: History,
    clock: ClockState,
    index_expiry: Option<IndexExpiry>,
    recovery: RecoveryState,
    /// Those that have not turned funding on since a loss of data. They may still resubmit lost trades,
    /// which their counterparties could not hold beforehand, so each of their new trades is unmatched.
    recovering_members: BTreeSet<MemberId>,
    marked_ids: MarkedIds,
    refused_groups: RefusedGroups,
    /// The date of the last `ReportDate`.
    reported_date: TradeDate,
}

#[derive(Debug)]
pub struct AdmissionOutput {
    /// The answers that do not depend on `Settlement`, in entry order.
    pub replies: Vec<Reply>,
    /// The additions to the trade-id index.
    pub new_records: Vec<(TradeDate, TradeKey, TradeRecord)>,
    /// The number of records at the end of `new_records` whose keys are not among the entry's lookups.
    pub party_record_count: usize,
    pub admitted: AdmittedEntry,
}

impl Admission {
    pub fn new(genesis: &Genesis) -> Result<Self, InvalidGenesis> {
        Ok(Self {
            directory: Arc::new(Directory::new(genesis)?),
            pipeline: Pipeline::new(genesis),
            index_checksums: BTreeMap::new(),
            accepted_trade_count: 0,
            exposures: Vec::new(),
            signers: Signers::default(),
            order: CommandOrder::default(),
            nodes: BTreeMap::new(),
            history: History::default(),
            clock: ClockState {
                index_floor: genesis
                    .rules()
                    .has(Capability::ReversibleClock)
                    .then_some(TradeDate(0)),
                is_rewind_due: false,
            },
            index_expiry: None,
            recovery: RecoveryState::default(),
            recovering_members: BTreeSet::new(),
            marked_ids: MarkedIds::default(),
            refused_groups: RefusedGroups::default(),
            reported_date: TradeDate(0),
        })
    }

    /// Applies the log entry at `log_index`. `matches[i]` is the index's record for
    /// `prepared.lookups()[i]`.
    ///
    /// `find_records` looks up further keys, and is called only if different pairs of members use one
    /// trade id. If it fails, nothing has changed.
    pub fn apply<E>(
        &mut self,
        log_index: LogIndex,
        prepared: PreparedEntry,
        matches: &[Option<TradeRecord>],
        find_records: impl FnOnce(&[(TradeDate, TradeKey)]) -> Result<Vec<Option<TradeRecord>>, E>,
    ) -> Result<AdmissionOutput, E> {
        let mut replies = Vec::new();
        let mut index = EntryIndex::new(log_index, prepared.lookups, matches);
        let body = match prepared.body {
            PreparedBody::Commands(commands) => {
                if self.get_active_rules().has(Capability::PartyScopedIds)
                    && (prepared.has_repeated_lookups || matches.iter().any(Option::is_some))
                {
                    index.load_party_records(&commands, find_records)?;
                }
                let admitted = (0..).zip(commands).filter_map(|(index_in_entry, command)| {
                    self.apply_command(index_in_entry, command, &mut index, &mut replies)
                });
                Some(AdmittedBody::Commands(admitted.collect()))
            }
            PreparedBody::Freeze { .. } | PreparedBody::CloseFunding { .. } if self.is_paused() => {
                None
            }
            PreparedBody::Freeze { batch_id, time_ms } => self.freeze_batch(batch_id, time_ms),
            PreparedBody::CloseFunding { batch_id } => self.close_funding(batch_id),
            PreparedBody::Settle(settle) => self.settle_batch(*settle),
            PreparedBody::BeginEpoch { id, first_index, last_settled } => {
                self.begin_epoch(id, first_index.min(log_index), last_settled)
            }
            PreparedBody::ReportDate(date) => self.report_date(date),
        };
        let admitted = AdmittedEntry(body.unwrap_or(AdmittedBody::Commands(Vec::new())));
        let (mut new_records, party_record_count) =
            (index.new_records, index.new_party_records.len());
        new_records.extend(index.new_party_records);
        for records in new_records.chunk_by(|left, right| left.0 == right.0) {
            let checksum = self.index_checksums.entry(records[0].0).or_default();
            records.iter().for_each(|(_, key, record)| checksum.add_record(*key, record));
        }
        Ok(AdmissionOutput { replies, new_records, party_record_count, admitted })
    }

    fn apply_command(
        &mut self,
        index_in_entry: u32,
        mut command: PreparedCommand,
        index: &mut EntryIndex,
        replies: &mut Vec<Reply>,
    ) -> Option<AdmittedCommand> {
        let (signer, sequence, digest) =
            (command.signed.signer, command.signed.sequence, command.digest);
        let rules = self.get_active_rules();
        if !rules.includes(command.required_rules) {
            // A restore pauses a network under any rules, and its replicas all know the command.
            let is_pause = command.required_rules == Capability::Pause.first_rules()
                && matches!(command.get_command(), Some(Command::SetPaused { .. }));
            if !(is_pause && self.history_epochs().len() > 1) {
                command.discard_payload();
            }
        }
        let mut reply = |outcome| {
            replies.push(Reply {
                index_in_entry,
                signer,
                sequence,
                command_digest: digest,
                outcome,
            });
        };
        let admit = |signed, action| {
            Some(AdmittedCommand { index_in_entry, signed, digest, rules, action })
        };

        let unrecorded_outcome = match self.signers.authenticate(&command, &self.directory, rules) {
            Err(rejection) => Some(Outcome::Rejected(rejection)),
            Ok(Some(StoredResult::Deferred)) => return admit(command.signed, Action::Repeated),
            Ok(Some(StoredResult::Outcome(outcome))) => Some(Outcome::clone(outcome)),
            Ok(Some(
                stored @ (StoredResult::Trades(acks) | StoredResult::ConflictingTrades(acks)),
            )) => {
                match (stored, self.restore_acks(acks, &command, index)) {
                    // This rejection says nothing about the first outcome.
                    (_, None) => Some(Outcome::Rejected(Rejection::SequenceOutsideWindow {
                        next_sequence: self.get_next_sequence(signer),
                    })),
                    (StoredResult::Trades(_), Some(acks)) => {
                        Some(Outcome::Applied(Receipt::Trades(acks)))
                    }
                    (_, Some(acks)) => {
                        return admit(command.signed, Action::RepeatedConflicts(acks));
                    }
                }
            }
            Ok(None) => self.decide_refusal(&command, index).map(Outcome::Refused),
        };
        if let Some(outcome) = unrecorded_outcome {
            reply(outcome);
            return None;
        }

        let action = command.payload.and_then(|payload| match (payload, signer) {
            (payload, _)
                if payload.get_history_epoch().is_some_and(|id| id != self.history_epoch().id) =>
            {
                Err(Rejection::WrongHistoryEpoch)
            }
            (Payload::Other(other), _)
                if self.recovery.blocks_withdrawals
                    && matches!(other.command, Command::Withdraw(_)) =>
            {
                Err(Rejection::WithdrawalsBlocked)
            }
            (Payload::Trades(group), Principal::Member(submitter)) => {
                Ok(self.admit_group((submitter, sequence), group, index))
            }
            (Payload::Trades(_), _) => Err(Rejection::NotPermitted),
            (Payload::Other(command), _) => self.admit_command(signer, sequence, *command, index),
        });
        let action = action.unwrap_or_else(|rejection| {
            Action::Decided(Outcome::Rejected(rejection), Effect::None)
        });
        let stored_result = match &action {
            Action::Decided(outcome, _) => {
                reply(outcome.clone());
                StoredResult::from_outcome(outcome)
            }
            Action::Conflicts(group) => {
                StoredResult::ConflictingTrades(StoredAcks::new(&group.acks))
            }
            _ => StoredResult::Deferred,
        };
        self.signers.store_result(signer, sequence, digest, stored_result);
        admit(command.signed, action)
    }

    /// Returns the directory. While the caller holds a clone, each change makes a new `Arc`.
    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    pub fn pipeline(&self) -> PipelineState {
        self.pipeline.state
    }

    /// Returns the rules that commands follow: those of the last frozen batch. An activation can
    /// still change the rules of the collecting one.
    pub fn get_active_rules(&self) -> Rules {
        self.directory.get_rules(self.pipeline.state.last_frozen)
    }

    pub fn is_paused(&self) -> bool {
        self.history.is_paused
    }

    /// Returns the epochs from that of the genesis to the current one.
    pub fn history_epochs(&self) -> &[HistoryEpoch] {
        &self.history.epochs
    }

    pub fn history_epoch(&self) -> HistoryEpoch {
        *self.history.epochs.last().expect("the genesis has an epoch")
    }

    pub fn to_network_view(&self) -> NetworkView {
        NetworkView {
            rules_version: self.get_active_rules().version(),
            accepts_member_reports: self.accepts_member_reports(),
            is_paused: self.is_paused(),
            epochs: self.history.epochs.clone(),
            time_ms: self.time_ms(),
            retention_floor: self.retention_floor(),
        }
    }

    pub fn chain(&self) -> &CertificateChain {
        &self.pipeline.chain
    }

    pub fn get_next_sequence(&self, signer: Principal) -> u64 {
        self.signers.get_next_sequence(signer)
    }

    /// Returns the ledger's clock, as a Unix time.
    pub fn time_ms(&self) -> u64 {
        self.pipeline.time_ms
    }

    /// Returns the ledger's date: that of its clock, or of the last `ReportDate` if that is later.
    pub fn get_date(&self) -> TradeDate {
        TradeDate::from_time_ms(self.time_ms()).max(self.reported_date)
    }

    /// Returns how long after the last `Freeze` the next one is due, whatever the leader's clock
    /// said then. It is `None` while the collecting batch has a close that the operator set.
    pub fn get_max_collection_ms(&self) -> Option<u64> {
        self.pipeline.max_collection_ms
    }

    /// Returns the oldest accepted trade date.
    pub fn retention_floor(&self) -> TradeDate {
        self.pipeline.retention_floor
    }

    /// Returns the oldest date that the trade-id index must keep. It may drop older ones at any time.
    pub fn index_floor(&self) -> TradeDate {
        self.clock.index_floor.unwrap_or(self.pipeline.retention_floor)
    }

    /// Returns what the trade-id index must hold for each date from [`Self::index_floor`] on.
    pub fn index_checksums(&self) -> &BTreeMap<TradeDate, IndexChecksum> {
        &self.index_checksums
    }

    pub fn accepted_trade_count(&self) -> u64 {
        self.accepted_trade_count
    }

    pub fn collecting_trade_count(&self) -> u32 {
        self.pipeline.collecting_trade_count
    }

    /// Returns the agreements that `grantor` has granted and not revoked.
    pub fn list_agreements(&self, grantor: MemberId) -> Vec<Agreement> {
        let exposures = iter_member_ids().zip(&self.exposures);
        exposures
            .map(|(submitter, exposure)| Agreement {
                submitter,
                limit: exposure.get_limit(grantor),
            })
            .filter(|agreement| agreement.limit != Default::default())
            .collect()
    }

    /// Returns the dates on which `member` has marked the id with `key`, and not withdrawn it.
    pub fn list_marked_dates(&self, member: MemberId, key: TradeKey) -> Vec<TradeDate> {
        self.marked_ids.list_dates(member, key)
    }

    /// Writes bytes that depend only on the applied entries.
    pub fn write_snapshot(&self, writer: &mut dyn Write) -> io::Result<()> {
        let mut sections = Sections::default();
        sections.insert("order", &self.order);
        sections.insert("nodes", &self.nodes);
        sections.insert("history", &self.history);
        sections.insert("clock", &self.clock);
        sections.insert("index_expiry", &self.index_expiry);
        sections.insert("recovery", &self.recovery);
        sections.insert("recovering_members", &self.recovering_members);
        sections.insert("marked_ids", &self.marked_ids);
        sections.insert("refused_groups", &self.refused_groups);
        sections.insert("reported_date", &self.reported_date);
        let exposures = self.exposures.iter().enumerate();
        let pair_counts = exposures.filter_map(|(index, it)| Some((index, it.get_pair_counts()?)));
        sections.insert("pair_counts", &pair_counts.collect::<Vec<_>>());
        sections.insert("gateways", &self.directory.gateways);
        let mut writer = SnapshotWriter::new(writer, SNAPSHOT_MAGIC, sections)?;
        writer.write_value(&self.directory)?;
        writer.write_value(&(&self.pipeline, &self.index_checksums, self.accepted_trade_count))?;
        writer.write_items(&self.exposures)?;
        writer.write_items(&self.signers.0)?;
        writer.finish()
    }

    /// Reads exactly the bytes that [`Self::write_snapshot`] wrote.
    pub fn read_snapshot(reader: &mut dyn Read) -> io::Result<Self> {
        let mut reader = SnapshotReader::new(reader, SNAPSHOT_MAGIC)?;
        let mut directory: Directory = reader.read_value()?;
        let (pipeline, index_checksums, accepted_trade_count) = reader.read_value()?;
        let mut exposures = reader.collect_items::<Arc<Exposure>, Vec<_>>()?;
        let signers = Signers(reader.collect_items::<(Principal, Arc<_>), _>()?);
        let mut sections = reader.read_sections()?;
        directory.gateways = sections.take("gateways")?;
        for (index, counts) in sections.take::<Vec<(usize, _)>>("pair_counts")? {
            let exposure = exposures.get_mut(index).ok_or(io::ErrorKind::InvalidData)?;
            Arc::make_mut(exposure).set_pair_counts(counts);
        }
        let admission = Self {
            directory: Arc::new(directory),
            pipeline,
            index_checksums,
            accepted_trade_count,
            exposures,
            signers,
            order: sections.take("order")?,
            nodes: sections.take("nodes")?,
            history: sections.take("history")?,
            clock: sections.take("clock")?,
            index_expiry: sections.take("index_expiry")?,
            recovery: sections.take("recovery")?,
            recovering_members: sections.take("recovering_members")?,
            marked_ids: sections.take("marked_ids")?,
            refused_groups: sections.take("refused_groups")?,
            reported_date: sections.take("reported_date")?,
        };
        sections.finish().map(|()| admission)
    }
}
