//! The part of the trade-id index that one entry reads and extends.

use hashbrown::HashMap;
use kairn_protocol::{LogIndex, MemberId, Principal, TradeDate, TradeKey, TradeRecord};

use crate::{
    index_keys::{compute_party_key, is_party},
    prepare::{Payload, PermanentLookup, PreparedCommand, RowContent},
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

/// Visits the lookup index and the parties, in ascending order, of each trade row. An instruction for
/// an id has its signer as both parties.
fn for_each_row(commands: &[PreparedCommand], mut visit: impl FnMut(u32, [MemberId; 2])) {
    for command in commands {
        let (Ok(payload), Principal::Member(signer)) = (&command.payload, command.signed.signer)
        else {
            continue;
        };
        let mut visit_row = |index, counterparty| visit(index, sort_parties(signer, counterparty));
        match payload {
            Payload::Trades(group) => group
                .rows
                .iter()
                .flatten()
                .for_each(|row| visit_row(row.lookup_index, row.terms.counterparty)),
            Payload::Rows(group) => {
                for row in &group.rows {
                    if let RowContent::Terms(row) = row {
                        visit_row(row.lookup_index, row.terms.counterparty);
                    }
                }
            }
            Payload::Other(other) => {
                other.id_lookups.iter().for_each(|index| visit_row(*index, signer))
            }
        }
    }
}

fn sort_parties(left: MemberId, right: MemberId) -> [MemberId; 2] {
    [left.min(right), left.max(right)]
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
        commands: &[PreparedCommand],
        find_records: impl FnOnce(&[(TradeDate, TradeKey)]) -> Result<Vec<Option<TradeRecord>>, E>,
    ) -> Result<(), E> {
        let first_index = self.lookups.len();
        let mut first_parties: Vec<_> = self
            .records
            .iter()
            .map(|record| record.map(|it| sort_parties(it.buyer, it.seller)))
            .collect();
        let mut is_shared = vec![false; first_index];
        for_each_row(commands, |index, parties| {
            is_shared[index as usize] |=
                *first_parties[index as usize].get_or_insert(parties) != parties;
        });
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
    #[inline]
    pub fn find_first_trade(&self, lookup_index: u32) -> Option<TradeRecord> {
        self.records[lookup_index as usize]
    }

    /// Returns the trade with this id to which `member` is a party.
    #[inline]
    pub fn find_member_trade(&self, lookup_index: u32, member: MemberId) -> Option<TradeRecord> {
        let first = self.find_first_trade(lookup_index)?;
        if is_party(&first, member) {
            Some(first)
        } else {
            self.records[self.party_indexes[&(lookup_index, member)]]
        }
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

    #[inline]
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

    #[inline]
    fn insert_record(&mut self, lookup_index: u32, record: TradeRecord) {
        let (trade_date, key) = self.lookups[lookup_index as usize];
        self.records[lookup_index as usize] = Some(record);
        self.new_records.push((trade_date, key, record));
    }
}
