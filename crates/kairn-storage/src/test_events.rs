//! Generates the events of trade groups for tests, as the ledger would emit them.

use kairn_protocol::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const MEMBER_COUNT: u16 = 40;
pub(crate) const FIRST_NUMBER: u64 = 1 << 28;

pub(crate) type EntryEvents = Vec<(StreamId, Event)>;

pub(crate) struct Generator {
    pub rng: ChaCha8Rng,
    pub next_number: u64,
    /// The probability of each unusual but valid input.
    irregularity: f64,
    /// From this number on, the groups are those of rules 6.
    pub first_row_group_number: u64,
    /// By receiver: the trades that wait for a match, with the receiver's rows.
    unmatched: Vec<Vec<(TradeNumber, TermsRow<TradeId>)>>,
}

/// Pads the first row's length of id or change of number, or else its counterparty.
fn pad_first_varint(rows: &[u8]) -> Vec<u8> {
    let start = match rows[0] {
        0xff => 1,
        length if length % 2 == 0 => 0,
        length => usize::from(length) + 2,
    };
    let last = start + rows[start..].iter().position(|byte| *byte < 0x80).unwrap();
    [&rows[..last], &[rows[last] | 0x80, 0], &rows[last + 1..]].concat()
}

impl Generator {
    pub fn new(seed: u64, irregularity: f64) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            next_number: FIRST_NUMBER,
            irregularity,
            first_row_group_number: u64::MAX,
            unmatched: vec![Vec::new(); MEMBER_COUNT.into()],
        }
    }

    pub fn with_row_groups(seed: u64, irregularity: f64) -> Self {
        Self { first_row_group_number: 0, ..Self::new(seed, irregularity) }
    }

    fn draw_irregularity(&mut self) -> bool {
        self.rng.random_bool(self.irregularity)
    }

    /// Member 0 has 30% of the trades.
    fn draw_member(&mut self) -> MemberId {
        MemberId(self.rng.random_range(0..MEMBER_COUNT + 6).saturating_sub(6))
    }

    fn draw_value(&mut self, bit_count: u32) -> u64 {
        let bit_count =
            if self.draw_irregularity() { self.rng.random_range(1..64) } else { bit_count };
        self.rng.random_range(1..1 << bit_count)
    }

    fn draw_characters(&mut self, length: usize) -> Vec<u8> {
        let (length, alphabet) = match self.draw_irregularity() {
            true => (self.rng.random_range(0..=25), b' '..=b'~'),
            false => (length, b'A'..=b'Z'),
        };
        (0..length).map(|_| self.rng.random_range(alphabet.clone())).collect()
    }

    fn draw_terms(&mut self, submitter: MemberId) -> TradeTerms {
        TradeTerms {
            side: *[Side::Buy, Side::Sell].choose(&mut self.rng).unwrap(),
            counterparty: std::iter::repeat_with(|| self.draw_member())
                .find(|it| *it != submitter)
                .unwrap(),
            instrument: AssetId(self.draw_value(16) as u32),
            quantity: self.draw_value(10),
            amount: self.draw_value(24),
        }
    }

    /// Half of the ids have the submitter's prefix, and the others 52 random characters.
    fn draw_new_row(&mut self, submitter: MemberId) -> TermsRow<TradeId> {
        let parts = match self.rng.random() {
            true => {
                [format!("PREFIX-OF-MEMBER-{submitter:03}").into_bytes(), self.draw_characters(16)]
            }
            false => [self.draw_characters(26), self.draw_characters(26)],
        };
        let id = TradeId::new(&parts.concat()).unwrap_or(TradeId::new(b"X").unwrap());
        let optional_terms = self.draw_irregularity().then(|| {
            Box::new(OptionalTerms {
                settlement_date: Some(TradeDate(self.rng.random_range(1..4))),
                after: self.rng.random_bool(0.5).then_some((TradeDate(20_000), id)),
                ..OptionalTerms::default()
            })
        });
        TermsRow {
            optional_terms,
            ..TermsRow::new(id, self.draw_terms(submitter), RequestVersion(1))
        }
    }

    /// Returns a second submission of one of the last trades that `submitter` has received.
    fn draw_second_row(&mut self, submitter: MemberId) -> Option<(Row<TradeId>, RowResult)> {
        let trades = &mut self.unmatched[submitter.to_index()];
        let index = trades.len().checked_sub(self.rng.random_range(1..4))?;
        let (number, mut row) = trades.remove(index);
        // Only a collision of the ledger's hashes makes such a row a duplicate.
        row.terms.amount += u64::from(self.draw_irregularity());
        if self.draw_irregularity() {
            row.id = TradeId::new(&row.id.as_bytes()[1..]).unwrap_or(row.id);
        }
        let digest = MatchDigest(self.rng.random());
        Some(match (self.rng.random_bool(0.25), self.draw_irregularity()) {
            (true, true) => {
                (Row::Match { number, digest }, RowResult::Deferred(Deferral::TermsNeeded))
            }
            (true, false) => (Row::Match { number, digest }, RowResult::Duplicate(number)),
            (false, true) => {
                (Row::Terms(row), RowResult::Duplicate(TradeNumber(self.rng.random())))
            }
            (false, false) => (Row::Terms(row), RowResult::Duplicate(number)),
        })
    }

    fn push_row_group(&mut self, row_count: u32, events: &mut EntryEvents) {
        let submitter = self.draw_member();
        let trade_date = TradeDate(20_000 + u16::from(self.draw_irregularity()));
        self.next_number += u64::from(self.draw_irregularity()) << 28;
        let (first_number, position) = (TradeNumber(self.next_number), events.len());
        let (mut rows, mut results) = (Vec::new(), Vec::new());
        for _ in 0..row_count {
            let second_row = self.rng.random_bool(0.6).then(|| self.draw_second_row(submitter));
            let (mut row, result) = second_row.flatten().unwrap_or_else(|| {
                let row = self.draw_new_row(submitter);
                if self.draw_irregularity() {
                    return (Row::Terms(row), RowResult::Rejected(TradeRejection::NoAgreement));
                }
                let (number, receiver) = (TradeNumber(self.next_number), row.terms.counterparty);
                let terms = row.terms.to_trade(submitter, number).to_terms(receiver);
                let is_unmatched = !self.draw_irregularity();
                let optional_terms = row.optional_terms.as_deref().cloned().unwrap_or_default();
                let notice = SubmissionNotice {
                    number,
                    trade_date,
                    trade_id: row.id,
                    terms,
                    is_unmatched,
                    optional_terms,
                };
                events.push((receiver.into(), Event::CounterpartySubmitted(notice)));
                self.unmatched[receiver.to_index()]
                    .push((number, TermsRow { terms, ..row.clone() }));
                self.next_number += 1;
                (Row::Terms(row), RowResult::Accepted { number, is_unmatched })
            });
            if let Row::Terms(row) = &mut row {
                row.version.0 += u64::from(self.draw_irregularity()) * self.draw_value(20);
                row.is_held = self.draw_irregularity();
                row.ignores_conflict = self.draw_irregularity();
            }
            rows.push(row);
            results.push(result);
        }
        let mut group = RowGroup::pack(trade_date, 3, rows.iter());
        if !rows.is_empty() && self.draw_irregularity() {
            group.rows = pad_first_varint(&group.rows).into();
        }
        let history_epoch = self.draw_irregularity().then_some(HistoryEpochId(7));
        let fields = CommandFields { history_epoch, ..CommandFields::default() };
        let command = SignedCommand {
            signer: Principal::Member(submitter),
            sequence: self.draw_value(20),
            payload: SignedCommand::encode_tagged_payload(&Command::SubmitRows(group), &fields),
            signature: Signature(self.rng.random()),
        };
        let outcome = Outcome::Applied(Receipt::Rows(RowResults::new(first_number, &results)));
        let record = Box::new(RecordedCommand { index_in_entry: 0, command, outcome });
        events.insert(position, (submitter.into(), Event::CommandRecorded(record)));
        let duplicates = results.iter().filter_map(|result| match result {
            RowResult::Duplicate(number) if !self.draw_irregularity() => Some(*number),
            _ => None,
        });
        let mut trades: Vec<_> = duplicates.collect();
        trades.sort();
        let receiver = if self.draw_irregularity() { self.draw_member() } else { submitter };
        let notice = Event::MatchChanged { trades, is_matched: !self.draw_irregularity() };
        events.push((receiver.into(), notice));
    }

    fn push_group(&mut self, row_count: u32, events: &mut EntryEvents) {
        let submitter = self.draw_member();
        let trade_date = TradeDate(20_000 + u16::from(self.draw_irregularity()));
        let id_prefix = [format!("{submitter:02}").into_bytes(), self.draw_characters(0)].concat();
        self.next_number += u64::from(self.draw_irregularity()) << 28;
        let first_number = TradeNumber(self.next_number);
        let (mut rows, mut exceptions, position) = (Vec::new(), Vec::new(), events.len());
        for row_index in 0..row_count {
            let terms = self.draw_terms(submitter);
            let id_suffix = &self.draw_characters(16);
            encode_into(&TradeRow { id_suffix, terms }, &mut rows);
            if self.draw_irregularity() {
                // Pads the amount's varint.
                *rows.last_mut().unwrap() |= 0x80;
                rows.push(0);
            }
            if self.draw_irregularity() {
                exceptions.push((row_index, TradeAck::Duplicate(TradeNumber(7))));
                continue;
            }
            let (number, receiver) = (TradeNumber(self.next_number), terms.counterparty);
            let trade_id = TradeId::from_parts(&id_prefix, id_suffix).unwrap();
            let terms = terms.to_trade(submitter, number).to_terms(receiver);
            events.push((
                receiver.into(),
                Event::TradeReceived { number, trade_date, trade_id, terms },
            ));
            self.next_number += 1;
        }
        let group = TradeGroup { trade_date, id_prefix: id_prefix.into(), rows: rows.into() };
        let command = SignedCommand {
            signer: Principal::Member(submitter),
            sequence: self.draw_value(20),
            payload: SignedCommand::encode_trade_payload(group, self.draw_irregularity()),
            signature: Signature(self.rng.random()),
        };
        let outcome =
            Outcome::Applied(Receipt::Trades(TradeAcks { first_number, row_count, exceptions }));
        let record = Box::new(RecordedCommand { index_in_entry: 0, command, outcome });
        events.insert(position, (submitter.into(), Event::CommandRecorded(record)));
        if self.draw_irregularity() {
            let stream = StreamId(self.rng.random_range(0..3));
            events.push((stream, Event::FundingClosed { batch_id: BatchId(1) }));
        }
    }

    pub fn generate_entries(&mut self, entry_count: usize, max_row_count: u32) -> Vec<EntryEvents> {
        let mut entries = vec![Vec::new(); entry_count];
        for events in &mut entries {
            for _ in 0..self.rng.random_range(0..8) {
                let row_count = self.rng.random_range(0..=max_row_count);
                match self.next_number >= self.first_row_group_number {
                    true => self.push_row_group(row_count, events),
                    false => self.push_group(row_count, events),
                }
            }
        }
        entries
    }
}
