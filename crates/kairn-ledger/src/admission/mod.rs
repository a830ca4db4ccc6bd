//! The first stage: it decides whether a command applies, and gives each trade its batch.

mod calendar;
mod commands;
mod control;
mod control_state;
mod entry_index;
mod intake;
mod late_totals;
mod legacy;
mod member_streams;
mod nodes;
mod order;
mod signers;
mod terms;

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read, Write},
    ops::RangeInclusive,
    sync::Arc,
};

use kairn_protocol::{
    Agreement, CalendarView, Capability, CertificateChain, Command, CommandStream, Genesis,
    HistoryEpoch, HistoryEpochId, IndexChecksum, LogIndex, MemberId, NetworkView, Outcome,
    PipelineState, Principal, Receipt, Rejection, RequestVersion, Rules, TradeDate, TradeKey,
    TradeNumber, TradeRecord,
};

pub use self::{calendar::BusinessClock, intake::ExpectedMatches};
use self::{
    control_state::{ClockState, History, IndexExpiry, Pipeline, RecoveryState},
    entry_index::EntryIndex,
    intake::TradeIntake,
    legacy::{Exposure, LegacyIntake, StoredAcks},
    order::{CommandOrder, check_version},
    signers::{MemberNode, Signers, StoredResult},
    terms::{DateWindow, compute_accepted_dates},
};
use crate::{
    Directory, InvalidGenesis,
    admitted::{Action, AdmittedBody, AdmittedCommand, AdmittedEntry, Effect, Reply},
    lookahead::apply_commands,
    member_table::iter_member_ids,
    prepare::{Payload, PreparedBody, PreparedCommand, PreparedEntry},
    snapshot::{PageInput, PageOutput, Sections, SnapshotReader, SnapshotWriter},
};

const SNAPSHOT_MAGIC: &[u8; 8] = b"KAIRNADM";

/// A clone is a copy-on-write snapshot: it costs one reference count per member and signer.
#[derive(Clone, Debug)]
pub struct Admission {
    directory: Arc<Directory>,
    pipeline: Pipeline,
    index_checksums: BTreeMap<TradeDate, IndexChecksum>,
    accepted_trade_count: u64,
    /// Present from rules 6.
    intake: Option<TradeIntake>,
    legacy: LegacyIntake,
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
    /// The date of the last `ReportDate`.
    reported_date: TradeDate,
    business_clock: BusinessClock,
    sweep_thresholds: BTreeMap<MemberId, u64>,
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
            intake: genesis.rules().has(Capability::OrderedStreams).then(TradeIntake::default),
            legacy: LegacyIntake::default(),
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
            reported_date: TradeDate(0),
            business_clock: BusinessClock::default(),
            sweep_thresholds: BTreeMap::new(),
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
        assert!(!self.needs_late_totals(&prepared), "entry {log_index} needs the final totals");
        let mut replies = Vec::new();
        let mut index = EntryIndex::new(log_index, prepared.lookups, matches);
        let body = match prepared.body {
            PreparedBody::Commands(commands) => {
                if self.get_active_rules().has(Capability::PartyScopedIds) {
                    index
                        .load_party_records((&commands, &prepared.lookup_parties), find_records)?;
                }
                let mut admitted = Vec::with_capacity(commands.len());
                replies.reserve(commands.len());
                let mut index_in_entry = 0;
                apply_commands(
                    &mut (&mut *self, &mut index),
                    commands,
                    |(admission, index), it, step| admission.prefetch_group(it, index, step),
                    |(admission, index), it| {
                        admitted.extend(admission.apply_command(
                            index_in_entry,
                            it,
                            index,
                            &mut replies,
                        ));
                        index_in_entry += 1;
                    },
                );
                Some(AdmittedBody::Commands(admitted))
            }
            PreparedBody::Freeze { .. } | PreparedBody::CloseFunding { .. } if self.is_paused() => {
                None
            }
            PreparedBody::Freeze { batch_id, time_ms } => self.freeze_batch(batch_id, time_ms),
            PreparedBody::CloseFunding { batch_id } => self.close_funding(batch_id),
            PreparedBody::Settle(settle, totals) => self.settle_batch(*settle, totals.as_deref()),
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
        let version = match &command.payload {
            Ok(Payload::Other(other)) => other.get_version(signer, sequence),
            _ => sequence,
        };
        let admit = |signed, action| {
            Some(AdmittedCommand { index_in_entry, signed, digest, rules, version, action })
        };
        let ordered_member = match signer {
            Principal::Member(member) if self.intake.is_some() => Some(member),
            _ => None,
        };
        if let Some(member) = ordered_member
            && CommandStream::from_sequence(sequence) == CommandStream::Trades
        {
            if let Some(outcome) = self.check_trade_sequence(member, &command) {
                reply(outcome);
                return None;
            }
            let (outcome, effect) = self.apply_trade_command(member, &mut command, index);
            reply(outcome.clone());
            return admit(command.signed, Action::Decided(outcome, effect));
        }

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
            Ok(None) if ordered_member.is_some() => self.check_control_sequence(&command),
            Ok(None) => self.decide_refusal(&command, index).map(Outcome::Refused),
        };
        if let Some(outcome) = unrecorded_outcome {
            reply(outcome);
            return None;
        }

        let payload = command.payload.and_then(|payload| {
            self.check_history_epoch(payload.get_history_epoch())?;
            if ordered_member.is_some() {
                check_version(RequestVersion(version), sequence)?;
            }
            Ok(payload)
        });
        let action = payload.and_then(|payload| match (payload, signer) {
            (Payload::Other(other), _)
                if self.recovery.blocks_withdrawals
                    && matches!(other.command, Command::Withdraw(_)) =>
            {
                Err(Rejection::WithdrawalsBlocked)
            }
            (Payload::Trades(group), Principal::Member(submitter)) if ordered_member.is_none() => {
                Ok(self.admit_group((submitter, sequence), group, index))
            }
            (Payload::Trades(_) | Payload::Rows(_), _) => Err(Rejection::NotPermitted),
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
        if let Some(member) = ordered_member {
            self.update_trade_epoch(member, sequence);
        }
        admit(command.signed, action)
    }

    fn check_history_epoch(&self, id: Option<HistoryEpochId>) -> Result<(), Rejection> {
        if id.is_some_and(|id| id != self.history_epoch().id) {
            Err(Rejection::WrongHistoryEpoch)
        } else {
            Ok(())
        }
    }

    fn get_intake_mut(&mut self) -> &mut TradeIntake {
        self.intake.as_mut().expect("the command needs rules 6, which have an intake")
    }

    fn get_accepted_dates(&self) -> RangeInclusive<TradeDate> {
        compute_accepted_dates(self.retention_floor(), self.get_date())
    }

    fn get_date_window(&self) -> DateWindow {
        DateWindow { accepted: self.get_accepted_dates(), lookup_floor: self.get_lookup_floor() }
    }

    fn get_next_trade_number(&self) -> TradeNumber {
        TradeNumber::new(
            self.pipeline.state.collecting_batch(),
            self.pipeline.collecting_trade_count,
        )
    }

    fn add_accepted_trades(&mut self, trade_count: u32) {
        self.pipeline.collecting_trade_count += trade_count;
        self.accepted_trade_count += u64::from(trade_count);
    }

    /// Returns whether each new trade of `submitter` is unmatched, because data was lost.
    fn is_recovering(&self, submitter: MemberId) -> bool {
        self.recovery.requires_match || self.recovering_members.contains(&submitter)
    }

    /// From rules 6: returns whether a match of the trade is expected soon. Its index record should then
    /// stay in memory.
    pub fn is_match_expected(&self, number: TradeNumber) -> bool {
        self.intake.as_ref().is_some_and(|intake| intake.unmatched.contains(number))
    }

    /// Returns the number of trades for which [`Self::is_match_expected`] holds.
    pub fn count_unmatched_trades(&self) -> u64 {
        self.intake.as_ref().map_or(0, |intake| intake.unmatched.count_trades() as u64)
    }

    /// From rules 6: returns whether the trade is unmatched, and unknown to [`crate::Settlement::is_trade_pending`].
    pub fn owns_trade(&self, number: TradeNumber) -> bool {
        self.intake.as_ref().is_some_and(|intake| intake.unmatched.owns_trade(number))
    }

    /// Returns those of `numbers` for which [`Self::is_match_expected`] holds. It takes one reference count
    /// for each 4,096 numbers.
    pub fn copy_expected_matches(
        &self,
        numbers: RangeInclusive<TradeNumber>,
    ) -> Option<ExpectedMatches> {
        Some(self.intake.as_ref()?.unmatched.copy_range(numbers))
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
            retention_floor: self.get_lookup_floor(),
        }
    }

    pub fn business_clock(&self) -> &BusinessClock {
        &self.business_clock
    }

    pub fn to_calendar_view(&self) -> CalendarView {
        self.business_clock.to_view()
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

    /// Returns the oldest trade date whose ids are looked up: the retention floor, or an earlier date with a trade whose
    /// settlement date is not below that. See [`kairn_protocol::limits::MAX_INDEXED_SETTLEMENT_DAYS`].
    pub fn get_lookup_floor(&self) -> TradeDate {
        let floor = self.retention_floor();
        let mut dates = self.intake.iter().flat_map(|it| it.settlement_dates.range(..floor));
        dates.find(|(_, settlement_date)| **settlement_date >= floor).map_or(floor, |it| *it.0)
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

    /// Returns the accepted trades that are not known to be final, or 0 before rules 6.
    pub fn count_unsettled_trades(&self) -> u64 {
        let Some(intake) = &self.intake else { return 0 };
        let members = (0..self.directory.member_count() as u16).map(MemberId);
        members.map(|member| intake.agreements.count_pending_trades(member)).sum()
    }

    pub fn collecting_trade_count(&self) -> u32 {
        self.pipeline.collecting_trade_count
    }

    /// Returns the agreements that `grantor` has granted and not revoked.
    pub fn list_agreements(&self, grantor: MemberId) -> Vec<Agreement> {
        let get_limit = |submitter: MemberId| match &self.intake {
            Some(intake) => intake.agreements.get_limit(submitter, grantor),
            None => self.legacy.exposures[submitter.to_index()].get_limit(grantor),
        };
        let members = iter_member_ids().take(self.directory.member_count());
        members
            .filter(|submitter| {
                *submitter != grantor && grantor.to_index() < self.directory.member_count()
            })
            .map(|submitter| Agreement { submitter, limit: get_limit(submitter) })
            .filter(|agreement| agreement.limit != Default::default())
            .collect()
    }

    /// Returns the dates on which `member` has marked the id with `key`, and not withdrawn it.
    pub fn list_marked_dates(&self, member: MemberId, key: TradeKey) -> Vec<TradeDate> {
        match &self.intake {
            Some(intake) => intake.id_records.list_dates(member, key),
            None => self.legacy.marked_ids.list_dates(member, key),
        }
    }

    /// Writes bytes that depend only on the applied entries.
    pub fn write_snapshot(&self, writer: &mut dyn Write) -> io::Result<()> {
        self.write_paged_snapshot(writer, None)
    }

    /// Like [`Self::write_snapshot`], but large pages of waiting trades go to `pages`.
    pub fn write_paged_snapshot(
        &self,
        writer: &mut dyn Write,
        pages: PageOutput,
    ) -> io::Result<()> {
        let mut sections = Sections::default();
        sections.insert("order", &self.order);
        sections.insert("nodes", &self.nodes);
        sections.insert("history", &self.history);
        sections.insert("clock", &self.clock);
        sections.insert("index_expiry", &self.index_expiry);
        sections.insert("recovery", &self.recovery);
        sections.insert("recovering_members", &self.recovering_members);
        self.legacy.write_sections(&mut sections);
        sections.insert("reported_date", &self.reported_date);
        sections.insert("business_clock", &self.business_clock);
        sections.insert("sweep_thresholds", &self.sweep_thresholds);
        sections.insert("gateways", &self.directory.gateways);
        sections.insert("quorum", &self.directory.quorum);
        sections.insert("permitted_recovery_keys", &self.directory.permitted_recovery_keys);
        sections.insert("standings", &self.directory.standings);
        sections.insert("servicing", &self.directory.servicing);
        let mut writer =
            SnapshotWriter::new(writer, SNAPSHOT_MAGIC, sections, self.intake.is_some())?
                .with_pages(pages);
        writer.write_value(&self.directory)?;
        writer.write_value(&(&self.pipeline, &self.index_checksums, self.accepted_trade_count))?;
        writer.write_items(&self.legacy.exposures)?;
        writer.write_items(self.signers.signers())?;
        writer.write_sections()?;
        self.intake.iter().try_for_each(|intake| intake.write_snapshot(&mut writer))
    }

    /// Reads exactly the bytes that [`Self::write_snapshot`] wrote.
    pub fn read_snapshot(reader: &mut dyn Read) -> io::Result<Self> {
        Self::read_paged_snapshot(reader, None)
    }

    /// Reads what [`Self::write_paged_snapshot`] wrote.
    pub fn read_paged_snapshot(reader: &mut dyn Read, pages: PageInput) -> io::Result<Self> {
        let mut reader = SnapshotReader::new(reader, SNAPSHOT_MAGIC)?.with_pages(pages);
        let mut directory: Directory = reader.read_value()?;
        let (pipeline, index_checksums, accepted_trade_count) = reader.read_value()?;
        let exposures = reader.collect_items::<Arc<Exposure>, Vec<_>>()?;
        let signers = Signers::new(reader.collect_items::<(Principal, Arc<_>), _>()?);
        let mut sections = reader.read_sections()?;
        directory.gateways = sections.take("gateways")?;
        directory.quorum = sections.take("quorum")?;
        directory.permitted_recovery_keys = sections.take("permitted_recovery_keys")?;
        directory.standings = sections.take("standings")?;
        directory.servicing = sections.take("servicing")?;
        let admission = Self {
            directory: Arc::new(directory),
            pipeline,
            index_checksums,
            accepted_trade_count,
            intake: reader
                .is_format_3()
                .then(|| TradeIntake::read_snapshot(&mut reader))
                .transpose()?,
            legacy: LegacyIntake::read_sections(exposures, &mut sections)?,
            signers,
            order: sections.take("order")?,
            nodes: sections.take("nodes")?,
            history: sections.take("history")?,
            clock: sections.take("clock")?,
            index_expiry: sections.take("index_expiry")?,
            recovery: sections.take("recovery")?,
            recovering_members: sections.take("recovering_members")?,
            reported_date: sections.take("reported_date")?,
            business_clock: sections.take("business_clock")?,
            sweep_thresholds: sections.take("sweep_thresholds")?,
        };
        sections.finish().map(|()| admission)
    }
}
