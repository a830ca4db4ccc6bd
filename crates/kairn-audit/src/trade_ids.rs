//! Checks de-duplication exactly, in bounded memory.
//!
//! Each acknowledgement makes a *claim* about its trade id, such as "it was free". The replay takes
//! the claim as true, and appends it to one of a date's partitions, which spill to a temporary
//! file. When the date falls below the index floor, or the audit ends, each partition's claims are
//! verified in log order against a table of that partition alone.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
};

use kairn_protocol::TradeDate;

use crate::{
    Violation,
    claim::{AcceptedTrades, CLAIM_BYTES, Claim},
    workers::Workers,
};

const PARTITION_COUNT: usize = 256;
/// About 56 MiB.
const MAX_BUFFERED_CLAIMS: usize = 1 << 20;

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
            let mut accepted = AcceptedTrades::with_capacity(claim_count / pass_count as usize);
            let mut result = Ok(());
            let mut verify_claims = |claims: &[[u8; CLAIM_BYTES]]| {
                let claims = claims.iter().map(Claim::decode);
                let mut claims = claims.filter(|claim| claim.key[1] % pass_count == pass);
                if result.is_ok() {
                    result = claims.try_for_each(|claim| accepted.verify_claim(&claim));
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
