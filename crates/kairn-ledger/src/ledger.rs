//! The whole state machine behind one call, for replay and tests.

use std::convert::Infallible;

use kairn_protocol::{
    Attestation, Capability, Certificate, Command, CommandFields, Entry, EventBuffer, Genesis,
    LogIndex, Outcome, Principal, SecretKey, SettleEntry, Signature, SignedCommand, TradeDate,
    TradeKey, TradeRecord, encode,
};

use crate::{
    Admission, Diverged, InvalidGenesis, PreparedEntry, Settlement, SettlementOptions,
    SettlementOutput, SignatureCheck, Step, memory_index::MemoryIndex, prepare_entry,
};

type NewRecords = Vec<(TradeDate, TradeKey, TradeRecord)>;

/// Both stages, a trade-id index in memory, and the keys that certify each batch.
#[derive(Clone, Debug)]
pub struct Ledger {
    admission: Admission,
    settlement: Settlement,
    index: MemoryIndex,
    replica_keys: Vec<SecretKey>,
    events: EventBuffer,
    log_index: LogIndex,
}

impl Ledger {
    /// `replica_keys` must include a majority of the signers of every batch.
    pub fn new(
        genesis: &Genesis,
        replica_keys: Vec<SecretKey>,
        options: SettlementOptions,
    ) -> Result<Self, InvalidGenesis> {
        Ok(Self {
            admission: Admission::new(genesis)?,
            index: MemoryIndex::default(),
            settlement: Settlement::new(genesis, options),
            replica_keys,
            events: EventBuffer::default(),
            log_index: 0,
        })
    }

    /// Verifies and applies `entry`. The output has one reply per command, in entry order.
    pub fn apply(&mut self, entry: Entry) -> Result<SettlementOutput, Diverged> {
        let prepared = prepare_entry(entry, self.admission.directory(), SignatureCheck::Verify);
        self.apply_prepared(prepared, &mut |_| {})
    }

    /// Like [`Self::apply`]. See [`Settlement::apply`] for `on_step`.
    pub fn apply_prepared(
        &mut self,
        prepared: PreparedEntry,
        on_step: &mut dyn FnMut(Option<Step>),
    ) -> Result<SettlementOutput, Diverged> {
        let matches = self.index.find_records(prepared.lookups());
        let (output, new_records) = self.apply_with_matches(prepared, &matches, on_step)?;
        self.index.insert_records(&new_records);
        self.index.drop_dates_before(self.admission.index_floor());
        Ok(output)
    }

    /// Like [`Self::apply_prepared`], for a caller that itself keeps the records of
    /// [`PreparedEntry::lookups`]. `matches` answers those, and the caller stores the returned records.
    pub fn apply_with_matches(
        &mut self,
        prepared: PreparedEntry,
        matches: &[Option<TradeRecord>],
        on_step: &mut dyn FnMut(Option<Step>),
    ) -> Result<(SettlementOutput, NewRecords), Diverged> {
        self.apply_and_notify(prepared, matches, on_step, || {})
    }

    /// Like [`Self::apply_with_matches`], and calls `on_output` when a replica would publish the
    /// output; see [`Settlement::apply_and_publish`].
    pub fn apply_and_notify(
        &mut self,
        mut prepared: PreparedEntry,
        matches: &[Option<TradeRecord>],
        on_step: &mut dyn FnMut(Option<Step>),
        on_output: impl FnOnce(),
    ) -> Result<(SettlementOutput, NewRecords), Diverged> {
        if self.admission.find_awaited_close(&prepared).is_some() {
            prepared.set_final_totals(
                self.settlement.get_final_totals().expect("both stages have closed the batch"),
            );
        }
        self.log_index += 1;
        let find_records = |keys: &_| Ok::<_, Infallible>(self.index.find_records(keys));
        let Ok(mut admission_output) =
            self.admission.apply(self.log_index, prepared, matches, find_records);
        let lookup_record_count =
            admission_output.new_records.len() - admission_output.party_record_count;
        self.index.insert_records(&admission_output.new_records[lookup_record_count..]);
        admission_output.new_records.truncate(lookup_record_count);
        self.events.clear();
        let publish = |output, _: &EventBuffer| {
            on_output();
            output
        };
        let mut output = self.settlement.apply_and_publish(
            admission_output.admitted,
            &mut self.events,
            on_step,
            publish,
        )?;
        output.replies.extend(admission_output.replies);
        output.replies.sort_by_key(|reply| reply.index_in_entry);
        Ok((output, admission_output.new_records))
    }

    /// Applies `command` as its own entry, under the next sequence of `signer` and unsigned.
    pub fn execute(&mut self, signer: Principal, command: &Command) -> Outcome {
        let unsigned = SignedCommand {
            signer,
            sequence: self.admission.get_next_sequence(signer),
            payload: match self.admission.get_active_rules().has(Capability::TaggedPayloads) {
                true => SignedCommand::encode_tagged_payload(command, &CommandFields::default()),
                false => encode(command).into(),
            },
            signature: Signature([0; 64]),
        };
        let entry = Entry::Commands(vec![unsigned]);
        let prepared = prepare_entry(entry, self.admission.directory(), SignatureCheck::Skip);
        let output = self.apply_prepared(prepared, &mut |_| {});
        output.expect("only a Settle entry can diverge").replies.remove(0).outcome
    }

    /// Returns the certified `Settle` entry of the batch whose funding has closed, if there is one.
    pub fn build_settle_entry(&self) -> Option<Entry> {
        let proposal = self.settlement.proposal()?;
        let attestations = self.admission.chain().signers.iter().filter_map(|signer| {
            let key = self.replica_keys.iter().find(|key| key.public_key() == signer.key)?;
            Some(Attestation { replica: signer.id, signature: key.sign(&proposal.digest) })
        });
        let certificate =
            Certificate { result: proposal.result.clone(), attestations: attestations.collect() };
        let backlog = proposal.backlog.clone();
        Some(Entry::Settle(Box::new(SettleEntry {
            certificate,
            backlog,
            batch_salt: proposal.batch_salt,
            is_snapshot_due: false,
        })))
    }

    /// Replaces both stages with ones that were read from a snapshot of this ledger's current state.
    pub fn restore_stages(&mut self, admission: Admission, settlement: Settlement) {
        (self.admission, self.settlement) = (admission, settlement);
    }

    /// See [`Settlement::is_funding_ready`].
    pub fn is_funding_ready(&mut self) -> bool {
        self.settlement.is_funding_ready()
    }

    /// See [`Settlement::prepare_close`].
    pub fn prepare_close(&mut self) -> bool {
        self.settlement.prepare_close()
    }

    /// Does one step of [`Settlement::prepare_close`] or [`Settlement::prepare_freeze`], and returns
    /// whether there was one to do.
    pub fn prepare_step(&mut self) -> bool {
        self.settlement.prepare_close()
            || self.settlement.prepare_freeze(self.admission.directory())
    }

    /// Returns a record of the trade-id index, unless [`Self::apply_with_matches`] left it to its caller.
    pub fn find_record(&self, date: TradeDate, key: TradeKey) -> Option<TradeRecord> {
        self.index.find_records(&[(date, key)])[0]
    }

    /// Returns the events of the last entry.
    pub fn events(&self) -> &EventBuffer {
        &self.events
    }

    /// Returns the index of the last entry. The first has index 1.
    pub fn log_index(&self) -> LogIndex {
        self.log_index
    }

    pub fn admission(&self) -> &Admission {
        &self.admission
    }

    pub fn settlement(&self) -> &Settlement {
        &self.settlement
    }
}
