//! The part of the trade-id index that one entry reads and extends.

use hashbrown::HashMap;
use kairn_protocol::{LogIndex, MemberId, TradeDate, TradeKey, TradeRecord, prefetch_start};

use crate::{
    index_keys::{compute_party_key, is_party},
    prepare::{LookupParties, PermanentLookup, PreparedCommand, for_each_row},
};

pub(super) struct EntryIndex {
    log_index: LogIndex,
    lookups: Vec<(TradeDate, TradeKey)>,
    /// One for each of `lookups`.
    records: Vec<Option<TradeRecord>>,
    /// The index in `lookups` of a party key, by the index of its trade id and by party.
    party_indexes: HashMap<(u32, MemberId), usize>,
    pub new_records: Vec<(TradeDate, TradeKey, TradeRecord)>,
    pub new_party_records: Vec<(TradeDate, TradeKey, TradeRecord)>,
}

impl EntryIndex {
    pub fn new(
        log_index: LogIndex,
        lookups: Vec<(TradeDate, TradeKey)>,
        matches: &[Option<TradeRecord>],
    ) -> Self {
        assert_eq!(matches.len(), lookups.len(), "expected one match per lookup");
        Self {
            log_index,
            new_records: Vec::with_capacity(lookups.len()),
            lookups,
            records: matches.to_vec(),
            party_indexes: HashMap::new(),
            new_party_records: Vec::new(),
        }
    }

    /// Looks up the party keys of each trade id that occurs with more than one pair of members.
    pub fn load_party_records<E>(
        &mut self,
        (commands, parties): (&[PreparedCommand], &[LookupParties]),
        find_records: impl FnOnce(&[(TradeDate, TradeKey)]) -> Result<Vec<Option<TradeRecord>>, E>,
    ) -> Result<(), E> {
        let first_index = self.lookups.len();
        let is_shared = parties.iter().zip(&self.records).map(|(it, record)| it.is_shared(record));
        let is_shared = Vec::from_iter(is_shared);
        if !is_shared.contains(&true) {
            return Ok(());
        }
        for_each_row(commands, |index, parties| {
            for party in parties.into_iter().filter(|_| is_shared[index as usize]) {
                self.party_indexes.entry((index, party)).or_insert_with(|| {
                    let (trade_date, key) = self.lookups[index as usize];
                    self.lookups.push((trade_date, compute_party_key(key, party)));
                    self.lookups.len() - 1
                });
            }
        });
        self.records.extend(find_records(&self.lookups[first_index..])?);
        Ok(())
    }

    /// Returns the first accepted trade with this id, whoever its parties are.
    #[inline(always)]
    pub fn find_first_trade(&self, lookup_index: u32) -> Option<TradeRecord> {
        self.records[lookup_index as usize]
    }

    /// Returns the trade with this id to which `member` is a party.
    #[inline(always)]
    pub fn find_member_trade(&self, lookup_index: u32, member: MemberId) -> Option<TradeRecord> {
        let first = self.find_first_trade(lookup_index)?;
        if is_party(&first, member) {
            Some(first)
        } else {
            self.get_party_record(lookup_index, member)
        }
    }

    #[cold]
    fn get_party_record(&self, lookup_index: u32, member: MemberId) -> Option<TradeRecord> {
        self.records[self.party_indexes[&(lookup_index, member)]]
    }

    /// Neither party of `record` may have a trade with this id.
    #[inline(always)]
    pub fn insert_trade(&mut self, lookup_index: u32, record: TradeRecord) {
        if self.find_first_trade(lookup_index).is_none() {
            self.insert_record(lookup_index, record);
        } else {
            self.insert_party_records(lookup_index, record);
        }
    }

    #[cold]
    fn insert_party_records(&mut self, lookup_index: u32, record: TradeRecord) {
        for party in [record.buyer, record.seller] {
            let index = self.party_indexes[&(lookup_index, party)];
            let (trade_date, key) = self.lookups[index];
            self.records[index] = Some(record);
            self.new_party_records.push((trade_date, key, record));
        }
    }

    #[inline(always)]
    pub fn get_trade_key(&self, lookup_index: u32) -> TradeKey {
        self.lookups[lookup_index as usize].1
    }

    pub fn get_key(&self, lookup: PermanentLookup) -> TradeKey {
        self.get_trade_key(lookup.lookup_index)
    }

    pub fn find_first_use(&self, lookup: PermanentLookup) -> Option<TradeRecord> {
        self.records[lookup.lookup_index as usize]
    }

    /// Returns the record of an earlier use. If there is none, it records this one.
    pub fn record_use(&mut self, lookup: PermanentLookup) -> Option<TradeRecord> {
        let first_use = self.find_first_use(lookup);
        if first_use.is_none() {
            self.insert_record(lookup.lookup_index, lookup.content_hash.to_record(self.log_index));
        }
        first_use
    }

    #[inline(always)]
    fn insert_record(&mut self, lookup_index: u32, record: TradeRecord) {
        let (trade_date, key) = self.lookups[lookup_index as usize];
        self.records[lookup_index as usize] = Some(record);
        prefetch_start(self.new_records.spare_capacity_mut().get(12..13).unwrap_or_default());
        self.new_records.push((trade_date, key, record));
    }
}
