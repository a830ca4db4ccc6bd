//! Routes each signature to a table, to a batch or to single verification.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::verify_signatures;
use parking_lot::Mutex;

use crate::{
    SignedDigest, Source,
    isolation::{Isolation, Partition},
    table_cache::TableCache,
    tables::{KeyTable, TableBackend},
};

/// One replica's verifier, which its threads share. It takes up to 64 KiB for each signer.
pub struct Verifier {
    backend: Option<TableBackend>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    tables: TableCache,
    isolation: Isolation,
    counts: VerificationCounts,
}

/// The work that a [`Verifier`] has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct VerificationCounts {
    pub built_table_count: usize,
    /// Signatures that a table proved valid.
    pub table_match_count: usize,
    /// Signatures that the library verified one by one, which includes all of a failed batch.
    pub single_count: usize,
}

impl Default for Verifier {
    /// Uses tables if the processor has AVX-512 IFMA.
    fn default() -> Self {
        Self { backend: TableBackend::detect(), state: Mutex::default() }
    }
}

impl Verifier {
    /// Returns the verifier of a processor without AVX-512 IFMA.
    pub fn without_tables() -> Self {
        Self { backend: None, state: Mutex::default() }
    }

    pub fn get_counts(&self) -> VerificationCounts {
        self.state.lock().counts
    }

    /// Returns whether each of `items` is valid. `sources` has one element for each item.
    ///
    /// A call builds at most one table, so that no entry waits long after a start.
    pub fn verify_signatures(&self, items: &[SignedDigest], sources: &[Source]) -> Vec<bool> {
        assert_eq!(items.len(), sources.len(), "`items` and `sources` differ in length");
        let (tabled, mut partitions) = self.partition_items(items, sources);
        let mut verdicts = vec![false; items.len()];
        let (mut table_match_count, mut single_count) = (0, 0);

        if let Some(backend) = &self.backend {
            let inputs = Vec::from_iter(tabled.iter().map(|(index, it)| (&items[*index], &**it)));
            for ((index, _), is_match) in tabled.iter().zip(backend.match_signatures(&inputs)) {
                if is_match {
                    verdicts[*index] = true;
                    table_match_count += 1;
                } else {
                    partitions.entry(Partition::Single).or_default().push(*index);
                }
            }
        }
        for (partition, indexes) in &partitions {
            let batch_length = if *partition == Partition::Single { 1 } else { indexes.len() };
            for indexes in indexes.chunks(batch_length) {
                let results = verify_signatures(&Vec::from_iter(indexes.iter().map(|i| items[*i])));
                if batch_length == 1 || results.contains(&false) {
                    single_count += indexes.len();
                }
                indexes.iter().zip(results).for_each(|(index, result)| verdicts[*index] = result);
            }
        }

        let mut state = self.state.lock();
        state.counts.table_match_count += table_match_count;
        state.counts.single_count += single_count;
        state.isolation.advance_period(items.len());
        let mut reservation = None;
        for &index in partitions.values().flatten() {
            let signer = sources[index].signer;
            if !verdicts[index] {
                state.isolation.record_failure(sources[index]);
            } else if self.backend.is_some() {
                state.tables.record_signature(signer, items[index].0);
                reservation =
                    reservation.or_else(|| Some((signer, state.tables.reserve_table(signer)?)));
            }
        }
        drop(state);
        if let Some((signer, key)) = reservation
            && let Some(table) = KeyTable::build(key)
        {
            let mut state = self.state.lock();
            state.counts.built_table_count += 1;
            state.tables.insert_table(signer, table);
        }
        verdicts
    }

    /// Returns the indexes of the items whose keys have tables, and those of the other items.
    fn partition_items(&self, items: &[SignedDigest], sources: &[Source]) -> PartitionedIndexes {
        let (mut tabled, mut partitions) = PartitionedIndexes::default();
        let state = self.state.lock();
        for (index, (item, source)) in items.iter().zip(sources).enumerate() {
            match state.tables.find_table(source.signer, item.0) {
                Some(table) => tabled.push((index, table)),
                None => {
                    let partition = state.isolation.select_partition(*source);
                    partitions.entry(partition).or_default().push(index);
                }
            }
        }
        (tabled, partitions)
    }
}

type PartitionedIndexes = (Vec<(usize, Arc<KeyTable>)>, BTreeMap<Partition, Vec<usize>>);

#[cfg(test)]
mod tests;
