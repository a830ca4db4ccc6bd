//! Checks de-duplication exactly, in bounded memory.
//!
//! Each acknowledgement makes a *claim* about its trade id, such as "it was free". The replay takes
//! the claim as true, and appends it to one of a date's partitions, which spill to a temporary
//! file. When the date leaves the retention window, or the audit ends, each partition's claims are
//! verified in log order against a table of that partition alone.

use std::{
    collections::BTreeMap,
    fs::File,
    hash::{BuildHasher, RandomState},
    io::{self, Write},
    os::unix::fs::FileExt,
    sync::LazyLock,
};

use hashbrown::HashMap;
use kairn_protocol::{
    BatchId, LogIndex, MemberId, Trade, TradeAck, TradeDate, TradeId, TradeNumber, TradeRejection,
};

use crate::{Violation, ViolationKind, pending::get_parties, workers::Workers};

const PARTITION_COUNT: usize = 256;
const CLAIM_BYTES: usize = 56;
/// About 56 MiB.
const MAX_BUFFERED_CLAIMS: usize = 1 << 20;
/// The rejections that the ledger gives only after it has found the id free.
const LATER_REJECTIONS: [TradeRejection; 3] = [
    TradeRejection::MemberSuspended,
    TradeRejection::NoAgreement,
    TradeRejection::AgreementLimitExceeded,
];

/// One row's acknowledgement, with what identifies the row.
pub(crate) struct Claim {
    key: [u64; 2],
    terms_hash: u64,
    ack: TradeAck,
    batch_id: BatchId,
    log_index: LogIndex,
    submitter: MemberId,
    row: u32,
}

impl Claim {
    /// Returns `None` if `ack` does not depend on earlier trades. `batch_id` is that of the chunk.
    #[inline]
    pub(crate) fn new(
        trade_id: &TradeId,
        trade: &Trade,
        ack: TradeAck,
        (batch_id, log_index, submitter, row): (BatchId, LogIndex, MemberId, u32),
    ) -> Option<Self> {
        if let TradeAck::Rejected(rejection) = ack
            && rejection != TradeRejection::ConflictingTerms
            && !LATER_REJECTIONS.contains(&rejection)
        {
            return None;
        }
        let key = trade_id.compute_key().0;
        let (key, terms_hash) = ([key as u64, (key >> 64) as u64], hash_terms(trade));
        Some(Self { key, terms_hash, ack, batch_id, log_index, submitter, row })
    }

    #[inline]
    fn encode(&self) -> [u8; CLAIM_BYTES] {
        let (ack_kind, ack_value) = match self.ack {
            TradeAck::Accepted(number) => (0, number.0),
            TradeAck::Duplicate(number) => (1, number.0),
            TradeAck::Rejected(rejection) => {
                let index = LATER_REJECTIONS.iter().position(|later| *later == rejection);
                index.map_or((2, 0), |index| (3, index as u64))
            }
        };
        let packed = ack_kind << 48 | u64::from(self.submitter.0) << 32 | u64::from(self.row);
        let Self { key: [low, high], terms_hash, batch_id, log_index, .. } = *self;
        let words = [low, high, terms_hash, ack_value, batch_id.0, log_index, packed];
        words.map(u64::to_le_bytes).as_flattened().try_into().expect("seven words")
    }

    #[inline]
    fn decode(bytes: &[u8; CLAIM_BYTES]) -> Self {
        let [low, high, terms_hash, ack_value, batch, log_index, packed] =
            std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
        let ack = match packed >> 48 {
            0 => TradeAck::Accepted(TradeNumber(ack_value)),
            1 => TradeAck::Duplicate(TradeNumber(ack_value)),
            2 => TradeAck::Rejected(TradeRejection::ConflictingTerms),
            _ => TradeAck::Rejected(LATER_REJECTIONS[ack_value as usize]),
        };
        let (submitter, row) = (MemberId((packed >> 32) as u16), packed as u32);
        Self {
            key: [low, high],
            terms_hash,
            ack,
            batch_id: BatchId(batch),
            log_index,
            submitter,
            row,
        }
    }

    /// `accepted` has the number and the terms hash of each id that earlier claims accepted.
    #[inline]
    fn verify(
        &self,
        accepted: &mut HashMap<[u64; 2], (TradeNumber, u64)>,
    ) -> Result<(), Violation> {
        let Self { key, terms_hash, ack: actual, batch_id, log_index, submitter, .. } = *self;
        let row = self.row as usize;
        let first_trade = match actual {
            TradeAck::Accepted(number) => accepted.insert(key, (number, terms_hash)),
            _ => accepted.get(&key).copied(),
        };
        let expected = first_trade.map(|(number, first_hash)| match first_hash == terms_hash {
            true => TradeAck::Duplicate(number),
            false => TradeAck::Rejected(TradeRejection::ConflictingTerms),
        });
        let kind = match expected {
            Some(expected) if expected != actual => {
                ViolationKind::WrongAck { submitter, row, expected, actual }
            }
            None if is_repeat(actual) => ViolationKind::FalseRepeat { submitter, row, actual },
            _ => return Ok(()),
        };
        Err(Violation { batch_id, log_index, kind })
    }
}

/// Returns whether `ack` claims that an earlier trade has the id.
#[inline]
pub(crate) fn is_repeat(ack: TradeAck) -> bool {
    matches!(ack, TradeAck::Duplicate(_) | TradeAck::Rejected(TradeRejection::ConflictingTerms))
}

/// The hash has a random key, so a member cannot construct different terms with the same one.
#[inline]
fn hash_terms(trade: &Trade) -> u64 {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    let [buyer, seller] = get_parties(trade).map(|party| u64::from(party.0));
    let names = buyer << 48 | seller << 32 | u64::from(trade.instrument.0);
    HASHER.hash_one([names, trade.quantity, trade.amount])
}

/// Encoded claims, in log order.
#[derive(Clone, Default)]
struct Partition {
    /// The offset and the number of the claims of each part in the file.
    spilled: Vec<(u64, usize)>,
    buffered: Vec<[u8; CLAIM_BYTES]>,
}

struct DateClaims {
    partitions: Vec<Partition>,
    /// It has no name, so it disappears with the process.
    file: Option<File>,
    file_length: u64,
}

impl DateClaims {
    fn spill(&mut self) -> io::Result<()> {
        for partition in self.partitions.iter_mut().filter(|it| !it.buffered.is_empty()) {
            let file = self.file.take().map_or_else(tempfile::tempfile, Ok)?;
            let claims = std::mem::take(&mut partition.buffered);
            self.file.insert(file).write_all(claims.as_flattened())?;
            partition.spilled.push((self.file_length, claims.len()));
            self.file_length += claims.as_flattened().len() as u64;
        }
        Ok(())
    }

    /// A partition with more than `max_table_claims` takes several passes, each for a share of its
    /// keys. Returns the first violation of each pass.
    fn verify_partition(
        &self,
        partition: &Partition,
        max_table_claims: usize,
    ) -> io::Result<Vec<Violation>> {
        let spilled_count: usize = partition.spilled.iter().map(|(_, count)| count).sum();
        let claim_count = spilled_count + partition.buffered.len();
        let pass_count = claim_count.div_ceil(max_table_claims) as u64;
        let (mut violations, mut buffer) = (Vec::new(), Vec::new());
        for pass in 0..pass_count {
            let mut accepted = HashMap::with_capacity(claim_count / pass_count as usize);
            let mut result = Ok(());
            let mut verify_claims = |claims: &[[u8; CLAIM_BYTES]]| {
                let claims = claims.iter().map(Claim::decode);
                let mut claims = claims.filter(|claim| claim.key[1] % pass_count == pass);
                if result.is_ok() {
                    result = claims.try_for_each(|claim| claim.verify(&mut accepted));
                }
            };
            for (offset, count) in &partition.spilled {
                buffer.resize(*count, [0; CLAIM_BYTES]);
                let file = self.file.as_ref().expect("a spill creates the file");
                file.read_exact_at(buffer.as_flattened_mut(), *offset)?;
                verify_claims(&buffer);
            }
            verify_claims(&partition.buffered);
            violations.extend(result.err());
        }
        Ok(violations)
    }
}

/// The claims that have not been verified yet.
pub(crate) struct TradeIds {
    dates: BTreeMap<TradeDate, DateClaims>,
    buffered_count: usize,
    /// The most claims in the buffers, and about the most in the table of one thread.
    pub(crate) max_buffered_claims: usize,
}

impl Default for TradeIds {
    fn default() -> Self {
        Self { dates: BTreeMap::new(), buffered_count: 0, max_buffered_claims: MAX_BUFFERED_CLAIMS }
    }
}

impl TradeIds {
    /// Appends `claims`, which follow all earlier ones in the log.
    pub(crate) fn append_claims(&mut self, date: TradeDate, claims: &[Claim]) -> io::Result<()> {
        let date_claims = self.dates.entry(date).or_insert_with(|| DateClaims {
            partitions: vec![Partition::default(); PARTITION_COUNT],
            file: None,
            file_length: 0,
        });
        for claim in claims {
            let partition = &mut date_claims.partitions[claim.key[0] as usize % PARTITION_COUNT];
            partition.buffered.push(claim.encode());
        }
        self.buffered_count += claims.len();
        if self.buffered_count > self.max_buffered_claims {
            self.buffered_count = 0;
            self.dates.values_mut().try_for_each(DateClaims::spill)?;
        }
        Ok(())
    }

    /// Verifies and forgets the dates for which `is_due` holds. Returns their first violation.
    pub(crate) fn verify_dates(
        &mut self,
        is_due: impl Fn(TradeDate) -> bool,
        workers: &Workers,
    ) -> io::Result<Option<Violation>> {
        let mut violations = Vec::new();
        for (_, claims) in self.dates.extract_if(.., |date, _| is_due(*date)) {
            let verify = |partition| claims.verify_partition(partition, self.max_buffered_claims);
            violations.extend(workers.try_map_items(&claims.partitions, verify)?.concat());
        }
        Ok(violations.into_iter().min_by_key(|violation| violation.log_index))
    }
}
