//! Snapshots in format 3. They hold no derived data: positions are netted again on reading.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io::{self, Write},
    sync::Arc,
};

use kairn_protocol::{CertificateChain, Outcome, Principal, TradeKey};

use super::{
    CurrentSettlement, book::BookSnapshot, holder_state::HolderState, member::Member,
    open_batch::OpenBatch,
};
use crate::{
    sequence_window::SequenceWindow,
    settlement::{
        progress::SettlementOptions,
        register::{Register, SNAPSHOT_MAGIC},
    },
    snapshot::{PageOutput, Sections, SnapshotReader, SnapshotWriter},
};

#[derive(Clone, Debug)]
pub(crate) struct CurrentSnapshot {
    chain: CertificateChain,
    /// The accepted trades, and the settled ones.
    trade_counts: [u64; 2],
    members: Vec<Member>,
    register: Register,
    outcomes: BTreeMap<Principal, Arc<SequenceWindow<Outcome>>>,
    uncredited_references: Arc<BTreeSet<TradeKey>>,
    open_batches: VecDeque<OpenBatch>,
    book: BookSnapshot,
    holders: HolderState,
}

impl CurrentSnapshot {
    pub fn write(self, writer: &mut dyn Write, pages: PageOutput) -> io::Result<()> {
        let mut sections = Sections::default();
        sections.insert("holders", &self.holders);
        let mut writer =
            SnapshotWriter::new(writer, SNAPSHOT_MAGIC, sections, true)?.with_pages(pages);
        writer.write_value(&(&self.chain, self.trade_counts))?;
        writer.write_items(&self.members)?;
        self.register.write_snapshot(&mut writer)?;
        writer.write_items(&self.outcomes)?;
        writer.write_items(self.uncredited_references.iter())?;
        writer.write_items(&self.open_batches)?;
        writer.write_sections()?;
        self.book.write(&mut writer)
    }
}

impl CurrentSettlement {
    pub fn take_snapshot(&self) -> Option<CurrentSnapshot> {
        self.closed_batch.is_none().then(|| CurrentSnapshot {
            chain: self.chain.clone(),
            trade_counts: [self.accepted_trade_count, self.settled_trade_count],
            members: self.members.clone(),
            register: self.register.clone(),
            outcomes: self.outcomes.clone(),
            uncredited_references: self.uncredited_references.clone(),
            open_batches: self.open_batches.clone(),
            holders: self.holders.clone(),
            book: self.book.take_snapshot(
                self.options.choose_parallelism(self.pending_trade_count() as usize),
            ),
        })
    }

    pub fn read_snapshot(
        mut reader: SnapshotReader,
        options: SettlementOptions,
    ) -> io::Result<Self> {
        let (chain, [accepted_trade_count, settled_trade_count]): (_, [u64; 2]) =
            reader.read_value()?;
        let members = reader.collect_items::<Member, Vec<_>>()?;
        let register = Register::read_snapshot(&mut reader, members.len())?;
        let outcomes = reader.collect_items::<(Principal, Arc<_>), _>()?;
        let uncredited_references = Arc::new(reader.collect_items::<TradeKey, _>()?);
        let open_batches = reader.collect_items::<OpenBatch, _>()?;
        let mut sections = reader.read_sections()?;
        let holders = sections.take("holders")?;
        sections.finish()?;
        let pending_count = accepted_trade_count.saturating_sub(settled_trade_count);
        let parallelism = options.choose_parallelism(pending_count as usize);
        let book = BookSnapshot::read(&mut reader, parallelism)?.restore_book(parallelism);
        Ok(Self {
            options,
            register,
            chain,
            members,
            outcomes,
            uncredited_references,
            book: book.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?,
            open_batches,
            preparation: Default::default(),
            closed_batch: None,
            holders,
            due_record: None,
            accepted_trade_count,
            settled_trade_count,
        })
    }
}
