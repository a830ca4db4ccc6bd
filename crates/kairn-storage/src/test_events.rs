//! Generates the events of trade groups for tests, as the ledger would emit them.

use kairn_protocol::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const MEMBER_COUNT: u16 = 40;

pub(crate) type EntryEvents = Vec<(StreamId, Event)>;

pub(crate) struct Generator {
    pub rng: ChaCha8Rng,
    pub next_number: u64,
    /// The probability of each unusual but valid input.
    irregularity: f64,
}

impl Generator {
    pub fn new(seed: u64, irregularity: f64) -> Self {
        Self { rng: ChaCha8Rng::seed_from_u64(seed), next_number: 1 << 28, irregularity }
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

    fn push_group(&mut self, row_count: u32, events: &mut EntryEvents) {
        let submitter = self.draw_member();
        let trade_date = TradeDate(20_000 + u16::from(self.draw_irregularity()));
        let id_prefix = [format!("{submitter:02}").into_bytes(), self.draw_characters(0)].concat();
        self.next_number += u64::from(self.draw_irregularity()) << 28;
        let first_number = TradeNumber(self.next_number);
        let (mut rows, mut exceptions, position) = (Vec::new(), Vec::new(), events.len());
        for row_index in 0..row_count {
            let terms = TradeTerms {
                side: *[Side::Buy, Side::Sell].choose(&mut self.rng).unwrap(),
                counterparty: std::iter::repeat_with(|| self.draw_member())
                    .find(|it| *it != submitter)
                    .unwrap(),
                instrument: AssetId(self.draw_value(16) as u32),
                quantity: self.draw_value(10),
                amount: self.draw_value(24),
            };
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
                self.push_group(row_count, events);
            }
        }
        entries
    }
}
