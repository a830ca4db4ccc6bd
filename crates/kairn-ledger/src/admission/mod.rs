//! The first stage: it decides whether a command applies, and gives each trade its batch.

mod commands;
mod control;
mod exposure;
mod signers;
mod trades;

use std::{
    collections::BTreeMap,
    io::{self, Read, Write},
    sync::Arc,
};

use kairn_protocol::{
    Agreement, CertificateChain, Genesis, IndexChecksum, MemberId, Outcome, PipelineState,
    Principal, Rejection, TradeDate, TradeKey, TradeRecord,
};

use self::{
    control::Pipeline,
    exposure::Exposure,
    signers::{Signers, StoredResult},
    trades::EntryIndex,
};
use crate::{
    Directory, InvalidGenesis,
    admitted::{Action, AdmittedBody, AdmittedCommand, AdmittedEntry, Effect, Reply},
    member_table::iter_member_ids,
    prepare::{Payload, PreparedBody, PreparedCommand, PreparedEntry},
    snapshot::{SnapshotReader, SnapshotWriter},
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
}

#[derive(Debug)]
pub struct AdmissionOutput {
    /// The answers that do not depend on `Settlement`, in entry order.
    pub replies: Vec<Reply>,
    /// The accepted trades, for the trade-id index.
    pub new_records: Vec<(TradeDate, TradeKey, TradeRecord)>,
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
        })
    }

    /// Applies the next log entry. `matches[i]` is the index's record for `prepared.lookups()[i]`.
    pub fn apply(
        &mut self,
        prepared: PreparedEntry,
        matches: &[Option<TradeRecord>],
    ) -> AdmissionOutput {
        assert_eq!(matches.len(), prepared.lookups.len(), "expected one match per lookup");
        let mut replies = Vec::new();
        let mut index = EntryIndex::new(&prepared.lookups, matches);
        let body = match prepared.body {
            PreparedBody::Commands(commands) => {
                let admitted = (0..).zip(commands).filter_map(|(index_in_entry, command)| {
                    self.apply_command(index_in_entry, command, &mut index, &mut replies)
                });
                Some(AdmittedBody::Commands(admitted.collect()))
            }
            PreparedBody::Freeze { batch_id, time_ms } => self.freeze_batch(batch_id, time_ms),
            PreparedBody::CloseFunding { batch_id } => self.close_funding(batch_id),
            PreparedBody::Settle(settle) => self.settle_batch(*settle),
        };
        let admitted = AdmittedEntry(body.unwrap_or(AdmittedBody::Commands(Vec::new())));
        AdmissionOutput { replies, new_records: index.new_records, admitted }
    }

    fn apply_command(
        &mut self,
        index_in_entry: u32,
        command: PreparedCommand,
        index: &mut EntryIndex,
        replies: &mut Vec<Reply>,
    ) -> Option<AdmittedCommand> {
        let (signer, sequence, digest) =
            (command.signed.signer, command.signed.sequence, command.digest);
        let mut reply = |outcome| {
            replies.push(Reply {
                index_in_entry,
                signer,
                sequence,
                command_digest: digest,
                outcome,
            });
        };
        let admit =
            |signed, action| Some(AdmittedCommand { index_in_entry, signed, digest, action });

        let unrecorded_outcome = match self.signers.authenticate(&command, &self.directory) {
            Err(rejection) => Some(Outcome::Rejected(rejection)),
            Ok(Some(StoredResult::Deferred)) => return admit(command.signed, Action::Repeated),
            Ok(Some(StoredResult::Outcome(outcome))) => Some(Outcome::clone(outcome)),
            Ok(Some(StoredResult::Trades(acks))) => Some(self.restore_acks(acks, &command, index)),
            Ok(None) => self.find_refusal(&command).map(Outcome::Refused),
        };
        if let Some(outcome) = unrecorded_outcome {
            reply(outcome);
            return None;
        }

        let action = command.payload.and_then(|payload| match (payload, signer) {
            (Payload::Trades(group), Principal::Member(submitter)) => {
                Ok(self.admit_group(submitter, group, index))
            }
            (Payload::Trades(_), _) => Err(Rejection::NotPermitted),
            (Payload::Other(command), _) => self.execute_command(signer, sequence, command),
        });
        let action = action.unwrap_or_else(|rejection| {
            Action::Decided(Outcome::Rejected(rejection), Effect::None)
        });
        let stored_result = match &action {
            Action::Decided(outcome, _) => {
                reply(outcome.clone());
                StoredResult::from_outcome(outcome)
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

    /// Returns how long after the last `Freeze` the next one is due, whatever the leader's clock
    /// said then. It is `None` while the collecting batch has a close that the operator set.
    pub fn get_max_collection_ms(&self) -> Option<u64> {
        self.pipeline.max_collection_ms
    }

    /// Returns the oldest accepted trade date. The index may drop older ones at any time.
    pub fn retention_floor(&self) -> TradeDate {
        self.pipeline.retention_floor
    }

    /// Returns what the trade-id index must hold for each date from the retention floor on.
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

    /// Writes bytes that depend only on the applied entries.
    pub fn write_snapshot(&self, writer: &mut dyn Write) -> io::Result<()> {
        let mut writer = SnapshotWriter::new(writer, SNAPSHOT_MAGIC)?;
        writer.write_value(&self.directory)?;
        writer.write_value(&(&self.pipeline, &self.index_checksums, self.accepted_trade_count))?;
        writer.write_items(&self.exposures)?;
        writer.write_items(&self.signers.0)
    }

    /// Reads exactly the bytes that [`Self::write_snapshot`] wrote.
    pub fn read_snapshot(reader: &mut dyn Read) -> io::Result<Self> {
        let mut reader = SnapshotReader::new(reader, SNAPSHOT_MAGIC)?;
        let directory = reader.read_value()?;
        let (pipeline, index_checksums, accepted_trade_count) = reader.read_value()?;
        let exposures = reader.collect_items::<Arc<Exposure>, _>()?;
        let signers = Signers(reader.collect_items::<(Principal, Arc<_>), _>()?);
        Ok(Self { directory, pipeline, index_checksums, accepted_trade_count, exposures, signers })
    }
}
