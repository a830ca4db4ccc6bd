//! Compares the members' streams of each batch with each other and with the network's report.

use kairn_protocol::*;

use super::*;

/// Sixteen rounds and the closing round.
const MAX_EXCLUSION_ROUNDS: u64 = 17;

impl Checker<'_> {
    pub(super) fn check_batches(&self, verdict: &mut Verdict) {
        let list_summaries =
            |index: usize| self.histories.iter().map(|it| &it.summaries[index]).collect();
        merge::check_reports(self.genesis, &self.reports, list_summaries, verdict);
        for BatchReport { counts, certificate, .. } in &self.reports {
            let (count, batch_id) = (counts.exclusion_rounds, certificate.result.batch_id);
            let is_bounded = count <= MAX_EXCLUSION_ROUNDS;
            check!(verdict, Exclusion, is_bounded, "batch {batch_id} took {count} rounds");
            verdict.add_count("transfers", counts.transfer_count);
            verdict.add_count("exclusions", counts.excluded_count);
        }
        verdict.add_count("batches", self.reports.len() as u64);
    }
}
